# A parent's change from 1.0 to 1.00 did not cascade

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/interleaving.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** The child kept 1.0.

**Cause.** A key counted as unchanged if it was equal.

**Fix.** For a parent it must be identical, as in PostgreSQL.

**Cost.** None.
