# A statement could be prepared on a table that had been dropped

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLoneParseTakesAFreshSnapshot` in `internal/sql/session`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** A Parse with no Describe succeeded for up to a second after another site had dropped its table.

**Cause.** It was compiled in the site's newest snapshot, to spare a round trip.

**Fix.** It takes a fresh snapshot.

**Cost.** libpq, and so psycopg and pgbench, pay a round trip for each statement that a connection prepares.
