# A scan of wide rows failed at a healthy node while its neighbour was down

- **Kind:** promise
- **State:** mended
- **Test:** `TestScanFetchesEachWideRowOnce` and `TestReadWaitsForALargePageThatIsArriving` in `internal/storage/store`
- **Found by:** an outside review of 099e3b7

**How it showed.** With one node of nine killed, a scan of twenty rows of 5 MB got 57P03 after 9 s, and so did each retry.

**Cause.** The missing rows come from another site, at a copy's pace. Three things then added up. A merge of pages ends at the nearest edge, and the rest was thrown away, so a store sent its next wide row again for every row of the others that came first. A page that took over a second was charged as a wait, whatever it had brought. And no page could take over 9 s.

**Fix.** A scan keeps the large remainders of its pages. A read is progress if it brings 128 KiB a second. A store announces a large page, and the read's deadline is put off while bytes arrive at that rate. A page of rows that are still in memory is cut by its bytes too.

**Cost.** A scan holds up to one more page for each store.
