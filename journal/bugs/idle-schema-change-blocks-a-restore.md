# A statement that changed nothing kept a new cluster from being restored into

- **Kind:** promise
- **State:** mended
- **Test:** `TestStatementThatChangesNothingStoresNoFirstCatalog` in `internal/sql/engine`
- **Found by:** a review of [the fix of the first schema change](first-schema-change-has-the-old-format.md), on real processes. No release had it.

**How it showed.** After `DROP TABLE IF EXISTS t` in a new cluster of format 10, `tidewater restore` said that the cluster was not empty. 0.1.0 took the backup.

**Cause.** A cluster's first catalog is given the cluster's format. That differs from the empty catalog's, so it counted as a change, and was stored.

**Fix.** A first catalog that differs in nothing else is not stored.

**Cost.** None.
