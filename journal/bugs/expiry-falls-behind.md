# Names and tombstones expired more slowly than they came

- **Kind:** promise
- **State:** mended
- **Test:** `TestExpiryKeepsUpWithAnyRate` in `internal/storage/store`
- **Found by:** a reading of the code

**How it showed.** Only in its test. At over 100,000 named requests or deletions a second, a store would grow without bound.

**Cause.** A queue removed at most 100,000 rows with each layer, of which there is about one a second.

**Fix.** It removes that many more than it was given since the last layer.

**Cost.** A layer that follows many deletions may take longer to write.
