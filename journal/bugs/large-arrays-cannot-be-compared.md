# The overlap of two arrays of 40,000 numbers was refused with 54000

- **Kind:** promise
- **State:** mended
- **Test:** `TestLargeArraysCanBeCompared` in `internal/sql/engine`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `a && b` was said to take 19 billion steps, and takes some milliseconds.

**Cause.** [Its estimate](work-is-underestimated.md) counted every pair of elements, though one array is sorted and searched.

**Fix.** The estimate counts the comparisons of a sort, if those are fewer. So do those of `@>` and `<@`.

**Cost.** None.
