# Around a finalizing, new functions met old index entries

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMeaningsChangeWithTheCatalogAndNotBefore` in `internal/sql/sqltest`
- **Found by:** a tester of upgrades, on real processes

**How it showed.** For a moment during `tidewater upgrade finalize`, a unique index missed rows and took duplicates. A transaction that had been open since before missed rows for as long as it lasted.

**Cause.** A function was compiled by the newer of two formats, the node's and the catalog's. But indexes were set aside only in the catalog, which follows the node, and which an open transaction keeps.

**Fix.** Meanings go by the transaction's catalog alone. The commit that raises its format also aborts the writers of tables with anything computed, and spoils the builds of such indexes.

**Cost.** New SQL becomes available when that commit is made, which is before the command returns.
