# After `ADD COLUMN`, an index on the whole row kept a deleted row's entry

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestIndexOnAWholeRowFollowsTheColumns` in `internal/sql/engine`
- **Found by:** a tester of a fix

**How it showed.** With a unique index on `cards (code) WHERE cards IS NOT NULL`, a column was added, and a row was deleted. A later row with its
key was found under the old code, and an upsert credited the wrong card.

**Cause.** `ADD COLUMN` rewrites no row, but changes what the whole row is. The entry of a row that goes is computed again, and came out as none.

**Fix.** `ADD COLUMN` fills such an index anew, as `DROP COLUMN` and a change of type did already. One that calls a user's function
[knows its rows' entries](entry-stays-when-its-function-changes.md), and is left as it is, as in PostgreSQL. No generated column can use the whole row,
and a `CHECK` that does is tested at every update.

**Cost.** On a table with such an index, `ADD COLUMN` reads every row and writes every entry, within the limits of one transaction. On a large table, drop the index first.

**Repair.** Build such an index again if a column was added after it.
