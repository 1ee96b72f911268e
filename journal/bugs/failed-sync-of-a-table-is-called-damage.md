# A failed sync of a large table was taken for damage

- **Kind:** promise
- **State:** mended
- **Test:** `TestFailedFlushEndsTheProcessAndKeepsTheStore` in `internal/storage/store`
- **Found by:** a review of the change before its release

**How it showed.** By reading, and then in a test. The node could log that its sound store was damaged, and begin to copy it, before it started over.

**Cause.** A large table is opened again to be synced, and files that were opened in that way were not watched for failed writes.

**Fix.** They are.

**Cost.** None.
