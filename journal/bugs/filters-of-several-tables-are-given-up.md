# The filters of several busy tables are given up, though their keys rise

- **Kind:** promise
- **State:** mended
- **Test:** `TestFiltersOfSeveralTablesWithRisingKeysNeverFill` in `internal/adjudicator/rowtable`
- **Found by:** a review, with a script on real processes

**How it showed.** With `row_memory_mib` at 2, the share of inserts into eight tables that read a store rose to 39%, and stayed. With one table it is 0.3%.
By default, on 32 GiB, it would begin after some 350 million inserts. That is worked out, and was not run.

**Cause.** No filter's last layer can be retired (`oldest` in `rowtable/layers.go`). Those of several tables come to fill the memory, so `makeRoom` frees nothing.
The filter is then given up, though its outline would answer for every new key. The next scan is an hour later.

**Fix.** A layer's size follows its filter's share of recent keys, so each busy filter has several layers and can retire one. A last layer can be retired too: by its own filter, which uses the memory again, or for another, if it is far over its share. A new filter also makes room.
With 128 KiB for filters, 0.2 to 0.4% of new keys now miss in 1 to 16 tables. `TestCrowdedFiltersLoseNoKey` checks that no key is denied.
Even shares were tried first. They would give one busy table beside a hundred idle ones some 300 layers.

**Cost.** Each large filter needs two outlines, of a 128th of the filters' memory and at most 512 KiB each. So with `row_memory_mib` under 512 there is room for some 20 busy tables: in 32, a quarter of new keys missed. The default on 32 GiB has room for over a hundred, which is worked out and was not run.
