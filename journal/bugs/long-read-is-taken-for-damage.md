# A read of a table that was not one block was called corrupt

- **Kind:** promise
- **State:** mended
- **Test:** `TestEveryByteOfATableIsChecked` in `internal/storage/lsm`
- **Found by:** an outside review of 099e3b7

**How it showed.** In a unit test only. Today's Pebble reads one block at a time, but does not promise to, so an upgrade could have condemned every store at once.

**Cause.** Each read of over 8 KiB had to end with its own checksum.

**Fix.** A read that does not is looked up in the table's index, and is corrupt only if it is exactly one block.

**Cost.** None.
