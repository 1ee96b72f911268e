# One DO block took gigabytes, though it never ran

- **Kind:** security
- **State:** mended
- **Test:** `TestTreesOfALateFunctionCountTowardsItsSize` in `internal/sql/engine`
- **Found by:** the outside review of 0f3ed47

**How it showed.** 20 MB of text made a node take 3 GB.

**Cause.** A block that is bound late keeps each statement's tree and compiles nothing, and only what is compiled was counted.

**Fix.** Its trees count towards its size. So the limit on a function's size holds, and the heap is looked at as it grows.

**Cost.** Such a block gets 54001 or 53000.
