# `currval` in a write of several rows gave a later row's value

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/ondemand.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `INSERT INTO t (v) VALUES (1), (2), (3) RETURNING id, currval('t_id_seq')` gave 3 for each row. So did `lastval`, also in
a function or in the reader of a `WITH` query.

**Cause.** Rows are made in batches, with their defaults, so that their keys can be fetched together. Only a function that uses tables was
thought to be able to tell.

**Fix.** A write that can reach `currval` or `lastval` goes row by row.

**Cost.** Such a write fetches no keys in batches.

**Repair.** If a statement stored such a value to link rows, all of a batch point to its last row. Link them again by their other columns.
