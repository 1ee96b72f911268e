# `ALTER TABLE ONLY` could not drop a partitioned table's primary key

- **Kind:** promise
- **State:** mended
- **Test:** `TestScripts/partitionsaltered.txt` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** `pg_restore --clean` sends that statement, and got XX000: "it would damage the catalog".

**Cause.** `ONLY` kept the command from the partitions. Their other inherited parts go as orphans, but a primary key cannot, since its rows must be rewritten.

**Fix.** That command reaches the partitions in spite of `ONLY`, as in PostgreSQL: `alterWith`.

**Cost.** None.
