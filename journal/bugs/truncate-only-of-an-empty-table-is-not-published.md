# `TRUNCATE ONLY` of an empty table was not sent to subscribers

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestTruncateOnlyOfAnEmptyTableIsPublished` in `internal/sql/sqltest`
- **Found by:** tests of clients and connectors, on real processes

**How it showed.** Under `publish = 'insert, truncate'`, a subscriber kept all its rows after the publisher had deleted them and then run `TRUNCATE ONLY`.

**Cause.** That statement [only reads an empty table](parallel-restore-leaves-tables-empty.md), so its commit had nothing to send.

**Fix.** From format 10, if a publication sends the table's `TRUNCATE`, the statement leaves the note `keys.FoundEmpty`. Subscribers get that before the rest of the commit.
After an earlier write of the transaction, or with `CASCADE`, the note would not tell enough, and the statement is a schema change like any `TRUNCATE`.

Two simpler ways would have hurt `pg_restore --jobs`, which may create a publication `FOR ALL TABLES` before it has loaded all tables. As schema changes, its loaders would abort each other.
And with `keys.Event`, each loaded row would be logged twice, so a table of over half a transaction's limit would not load.

**Cost.** One small write. `tidewater.changes` still shows nothing of a `TRUNCATE ONLY` that found no row.
