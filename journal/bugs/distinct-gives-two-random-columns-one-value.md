# `SELECT DISTINCT gen_random_uuid(), gen_random_uuid()` gave one value twice

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/lookalikes.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** So did `ORDER BY 1, 2` and `GROUP BY 1, 2`.

**Cause.** `pin` gave the slot of the first key to every entry that was written like it, volatile or not.

**Fix.** A volatile entry that is itself a key reads its own slot.

**Cost.** None.
