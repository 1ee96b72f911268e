# The filters of several busy tables are given up, though their keys rise

- **Kind:** promise
- **State:** open
- **Test:** `TestFiltersOfSeveralTablesWithRisingKeysNeverFill` in `internal/adjudicator/rowtable`
- **Found by:** a review, with a script on real processes

**How it showed.** With `row_memory_mib` at 2, the share of inserts into eight tables that read a store rose to 39%, and stayed. With one table it is 0.3%.
By default, on 32 GiB, it would begin after some 350 million inserts. That is worked out, and was not run.

**Cause.** No filter's last layer can be retired (`oldest` in `rowtable/layers.go`). Those of several tables come to fill the memory, so `makeRoom` frees nothing.
The filter is then given up, though its outline would answer for every new key. The next scan is an hour later.

**Fix.** None yet.

**Cost.** None.
