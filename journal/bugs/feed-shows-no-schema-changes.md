# The change feed shows nothing of DROP TABLE, or of a primary key that is built in batches

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCopyFromTheFeedFollowsSchemaChanges` in `internal/sql/engine`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A reader that keeps a copy by name and key keeps a dropped table's rows, and knows the rows from before `ADD PRIMARY KEY` by their hidden keys.

**Cause.** Neither statement writes a row, and nor does a renaming, or a column that is added or dropped. We first took this for no bug, since PostgreSQL's replication shows none of them.
But a subscriber stops with an error, and this reader could not even learn at which commit to make the change.

**Fix.** From format 10 such a commit leaves a note in the log. A drop, also of a partition, shows as a `delete` with the key `{}`. The rest show as rows whose `op` is `alter`,
if the reader passes a third argument. They are not the default, since the contract has three ops, and a reader may take any but `delete` for a row. Both come first in their commit, where
another table may have taken the name. A row that its commit wrote before it added a column now has that column, which the seeded test found lacking.

**Cost.** The rows that a commit writes to a table which it drops are no longer shown. A transaction that adds columns keeps one former definition of their table.
