# A node did not see its memory limit under version 1 of control groups

- **Kind:** security
- **State:** mended
- **Test:** `TestMemoryIsTheLeastOfAllLimits` in `internal/base/governor`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It was read in the code. In such a container the limit on the heap went by the machine's memory, so large statements
could have the node killed, where they should get 53000.

**Cause.** Only the files of version 2 were read.

**Fix.** Both versions are read.

**Cost.** None.
