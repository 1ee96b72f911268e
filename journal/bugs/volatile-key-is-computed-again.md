# An expression of a volatile `GROUP BY` key did not match its group

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/volatilekeys.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `SELECT floor(random() * 3) + 1, count(*) … GROUP BY floor(random() * 3)` labelled each group with a new draw.
So did `HAVING` and `ORDER BY`.

**Cause.** Only an entry that was the key itself read the group's value. Any other was computed again.

**Fix.** A volatile key leaves its value in a slot, from which the same expression takes it wherever it stands:
`plan/volatile.go`.

**Cost.** None.
