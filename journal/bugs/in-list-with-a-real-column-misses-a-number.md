# `n IN (0.1, 0.2, r)` was false for 0.1

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/lookalikes.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** `n` was a numeric and `r` a real.

**Cause.** All members were cast to one type, here real, which has no 0.1.

**Fix.** As in PostgreSQL, a member that reads a column has no say in that type, and is compared by itself.

**Cost.** None.
