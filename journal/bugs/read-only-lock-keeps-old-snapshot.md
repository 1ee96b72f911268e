# A `READ ONLY` transaction waited for a lock, and then saw nothing of what its last holder wrote

- **Kind:** wrong answer
- **State:** mended
- **Test:** `ReaderSeesTheLastHolderOfALock` of `TestContract` in `test/e2e`
- **Found by:** the outside review of 0f3ed47

**How it showed.** With an advisory lock or `LOCK TABLE` as its first statement, in one message or several.

**Cause.** Only a statement that could write was run so that its snapshot could move. Any other waited on the spot, and dropped the timestamp that came with the lock.

**Fix.** Every statement that may lock is run that way, whatever its transaction's access mode.

**Cost.** Such a statement's results are held back in a `READ ONLY` transaction too, and so may have 64 MiB.
