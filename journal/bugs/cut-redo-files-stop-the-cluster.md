# Redo files that were cut at two sites stopped the cluster, though nothing was missing

- **Kind:** hang
- **State:** mended
- **Test:** `TestCutRedoFileIsLikeAMissingOne` in `internal/storage/commitlog`
- **Found by:** a review

**How it showed.** The file was cut short at two sites, and the cluster waited for an operator. Had it been removed, the cluster would have gone on.

**Cause.** A redo file that might have lost its last writes stood for damage without a bound, even beside a whole watermark.

**Fix.** No redo file is written. For one that release 0.3.0 has left, a whole watermark gives the bound, unless it trails the segment and so has been put back.

**Cost.** Such a file that is cut, beside a watermark that is put back by less than the segment trailed, now passes for whole, as one that is removed did.
