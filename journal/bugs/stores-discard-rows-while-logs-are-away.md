# Two sites deleted intact rows while their logs were away, and the loss of the third then lost them

- **Kind:** lost data
- **State:** mended
- **Test:** `TestStoresKeepTheirRowsWhileTheLogsAreAway` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** After a power loss the nodes without a log came back first. After 20 s they discarded their rows, to copy them from the one site that was ahead.

**Cause.** A log was taken for gone once its holders had been away for 20 s, even where the logs had been trimmed because this very store had the rows.

**Fix.** While a holder is away, a store discards its rows only if stores in two sites are known to have flushed strictly further
(`superseded` in `frontier/repair.go`). Nodes pass that timestamp on, so it outlasts the loss of one of the two
(`TestStoreThatIsSupersededIsRebuiltWithoutAllHolders`). Otherwise the store waits, and status names the holders.

**Cost.** Such a node does not serve until a holder is back, is emptied or is removed, or two other sites have flushed. `Status` has two new fields.

**Repair.** Restore a backup if status says that no site has some buckets.
