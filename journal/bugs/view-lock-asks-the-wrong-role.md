# `FOR UPDATE` of a view asked for the caller's privilege on its table

- **Kind:** promise
- **State:** mended
- **Test:** `TestLockingThroughAViewGoesByItsOwner` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A role with `UPDATE` on the view got 42501, and one with `UPDATE` only on the table passed.

**Cause.** The lock was compiled after the view had become part of the join.

**Fix.** A table remembers the views that it came through. The caller needs `UPDATE` on the first, and each one's owner on the next.

**Cost.** None.
