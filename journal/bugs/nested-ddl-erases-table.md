# Committed rows vanished, and strangers' rows appeared in new tables, after a schema change inside another

- **Kind:** lost data
- **State:** mended
- **Test:** `TestScripts` (nested.txt) in `internal/sql/sqltest`; `TestNoChangeAddsAFlawToTheCatalog` and `TestFunctionCannotWriteATableThatIsBeingRewritten` in `internal/sql/engine`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A function that changed the schema was called by `CREATE TABLE AS`, a column's default or a `TRUNCATE` trigger. Also
nested-ddl-reaches-other-database, nested-schema-change-reuses-table-ids, create-table-as-gets-rows-of-a-scratch-table,
before-truncate-trigger-makes-table-unreadable and after-truncate-trigger-loses-its-insert.

**Cause.** Each change edited a copy of the catalog, and the outer one stored its copy over the inner one's. That took `NextID` back, while the inner
change's rows and its marks of dropped ids were committed.

**Fix.** A transaction has one catalog (`ddl/store.go`). `CREATE TABLE AS` and `TRUNCATE` store their copy before they run users' code, and take a new
one afterwards. Any other nested change gets 55006, and so does a function's write to a table that its caller is altering. Before a catalog is stored,
`Catalog.Flaws` checks its ids, names and references, no counter may go back, and no live id may be marked as dropped.

**Cost.** Each schema change checks the whole catalog once more. A function that `ALTER TABLE` calls cannot change the schema.

**Repair.** Only a cluster in which such a statement ran is touched. Vanished rows must come from a backup or from `tidewater.changes`. A table that
was made just afterwards may have rows that no commit wrote, and may differ between sites: compare it with the feed at each site, copy the good rows
to a new table, and drop it. Rows may also wait under ids that have yet to be given out. A backup and a restore leave those behind.
