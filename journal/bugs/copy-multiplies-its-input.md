# A `COPY` of 1,200 bytes took 4 GB of a node

- **Kind:** security
- **State:** mended
- **Test:** `TestCopyCannotMultiplyItsInputByPadding` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It had one row of empty values, as text or binary, for 300 columns of `char(10485760)`. A table may have 1,600.

**Cause.** Each value was padded as it was read, and the row's size was checked only when it was written.

**Fix.** The row is measured as it grows, and counts against the node's memory.

**Cost.** None.
