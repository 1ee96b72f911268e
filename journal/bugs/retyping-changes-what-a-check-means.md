# After ALTER COLUMN TYPE a check let in rows that it had refused, and an index held other values

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` (retyping.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A `numeric` column had `CHECK (cents / 100 <= 5)`. Once it was a `bigint`, the division dropped the remainder and 599 was
let in. A comparison of texts became one of numbers, and one of an enum's labels one of texts.

**Cause.** A check or an index is stored as text, without the casts that its author left out, and was read again with the new type.
PostgreSQL stores those casts.

**Fix.** Before a column's type changes, the implicit casts are written into the checks and indexes that name it.

**Cost.** As in PostgreSQL, the change is refused if such an expression makes no sense with its casts, as when it compares the column with a
label of the enum that it no longer has. Drop that check or index first.

**Repair.** Read again the checks and indexes of a column whose type was changed. Where one divides or compares, create it anew with the
casts that were meant.
