# `TG_ARGV` began at 1 once it was stored in a table

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStoredArrayKeepsItsFirstSubscript` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `args[1]` of the stored copy was the first argument, and in PostgreSQL the second. The array also equalled one with the
same elements that begins at 1.

**Cause.** The formats of rows and keys had no place for an array's bounds.

**Fix.** A stored array that begins at 0 has a byte that says so. Comparisons and hashes heed the bounds, and `[0:1]={a,b}` is read, so that
a dump loads again. `bounds.txt` has the cases.

**Cost.** The format of rows has grown, and old rows read as before. The format of keys has no room for such an array in its right order, so
a key or an index refuses one with 0A000. Its slice `[:]` begins at 1.

**Repair.** Copies that were stored earlier still begin at 1, and `array_lower` tells them apart. No element was lost.
