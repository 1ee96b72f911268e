# `ALTER COLUMN TYPE … USING` changed the rows of a table that another had locked

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestEveryWriteWaitsForALockedTable` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It committed at once, under `LOCK TABLE … IN SHARE MODE`.

**Cause.** Only statements that write rows by themselves read the table's barrier.

**Fix.** A change of type that rewrites the table reads it too.

**Cost.** None.
