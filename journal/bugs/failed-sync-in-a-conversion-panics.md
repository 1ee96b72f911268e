# A failed sync ended the process while a store of format 8 was converted

- **Kind:** hang
- **State:** mended
- **Test:** `TestConversionOutlastsAFailureOfEverySync` in `internal/storage/oldstore`
- **Found by:** a review

**How it showed.** On a nearly full disk, with `panic: MANIFEST create failed`. Nothing was lost.

**Cause.** Pebble panics when a sync of its manifest fails, in a goroutine of its own.

**Fix.** Pebble is not told. From the first failure on none of its changes reach the disk, and the conversion returns the error, so the node starts over.

**Cost.** None.
