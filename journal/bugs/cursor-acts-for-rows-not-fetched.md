# A cursor that may lock forbade names and ended connections for rows that were never fetched

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCursorThatMayLockActsOnlyForTheRowsThatAreFetched` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** One row was fetched of a query that locks and calls `tidewater.outcome`. The names of all its rows then got 23505.

**Cause.** Such a query is first run to its end unseen, to learn its locks. That run did what no rollback undoes.

**Fix.** Beyond the rows that the client has asked for, that run only looks at a name. It signals no connection at all.

**Cost.** None.
