# Some settings, collations and ids were accepted and then ignored

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` and `TestAdditionsOfFormat11WaitForIt` in `internal/sql/sqltest`
- **Found by:** comparison with PostgreSQL 15

**How it showed, and why.** No release had any of these features.

| case | cause |
| --- | --- |
| `SET row_security = off` among a function's statements hid rows, where it must give 42501 | the setting was read when the function was compiled |
| `ALTER ROLE … SET session_replication_role = replica` was stored before the upgrade was finalized | only the write that goes by it was gated, and an old node refuses the value |
| under `replica`, a deferrable `UNIQUE` refused the first half of a swap | PostgreSQL checks it by a trigger, which does not fire there |
| `width_bucket` of texts, `max` of arrays of composite values, and a row within a row went by bytes | they did not ask for the sort key |
| `pg_current_xact_id_if_assigned()` was `NULL` after a write | only asking for the id assigned one |

**Fix.** A statement that has policies looks at the setting as it begins. The others do as PostgreSQL.

**Cost.** A transaction that has written, and asks whether it has an id, pays [the commit that an id takes](../transaction-ids.md).
