# A `READ ONLY` transaction could not write a temporary table

- **Kind:** promise
- **State:** mended
- **Test:** `TestReadOnlyTransactionWritesATemporaryTable` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It got 25006, where PostgreSQL lets it.

**Cause.** A temporary table is replicated, so a write to it is a commit. A `READ ONLY` transaction was always run as one that makes none.

**Fix.** On a connection that has temporary objects it is run as one that may commit. Each statement that writes or locks a lasting table is
refused as before, and beneath that so is each key which is not of the connection's own temporary tables, indexes or sequences.
`TestReadOnlyTransactionWritesNothingThatLasts` tries triggers, deferred ones too. Under `max_staleness` the write is still refused: that
setting asks for an old snapshot, on which no commit may rest, and an interactive transaction takes it before it is known what will follow.

**Cost.** A `READ ONLY` transaction that does write a temporary table takes a commit, and can get 40001. On such a connection `COPY` into a
lasting table is refused after its data, and not before.
