# The change feed shows nothing of DROP TABLE, or of a primary key that is built in batches

- **Kind:** wrong answer
- **State:** not a bug
- **Test:** `TestChangesOutliveTheSchema` in `internal/sql/engine`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A reader that keeps a copy by name and key keeps a dropped table's rows, and knows the rows from before `ADD PRIMARY KEY` by their hidden keys.

**Cause.** The feed promises one row for each row that is written, and neither statement writes one. It shows no renaming either, so such a reader must follow schema changes
by other means in any case. PostgreSQL's logical replication draws the same line: it has `TRUNCATE`, but no `DROP TABLE` and no new key.

**Fix.** None. The earlier rows of the feed have the new key's columns in `new_row`, so the reader can key its copy anew without reading the table.

**Cost.** None.
