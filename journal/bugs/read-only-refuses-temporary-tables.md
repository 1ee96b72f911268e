# A `READ ONLY` transaction cannot write a temporary table

- **Kind:** promise
- **State:** open
- **Test:** `TestReadOnlyTransactionWritesATemporaryTable` in `internal/sql/sqltest`

**How it showed.** It gets 25006, where PostgreSQL lets it.

**Cause.** A temporary table is replicated, so a write to it is a commit. A `READ ONLY` transaction has no adjudicator, may read a stale
snapshot, and is never aborted.

**Fix.** None has been tried. Left to try: open the transaction as a writer if its connection has temporary tables, and refuse only the keys
of other tables. It could then get 40001, and would lose `max_staleness`.

**Cost.** None.
