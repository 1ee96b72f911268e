# An INSERT was confirmed, and its row was in no table

- **Kind:** lost data
- **State:** mended
- **Test:** `TestScripts` (nested.txt) in `internal/sql/sqltest`

**How it showed.** The statement called a function that ran `SET CONSTRAINTS ALL IMMEDIATE`. That set off a deferred trigger, which emptied the statement's table.
The row then went under the table's former id. A trigger that had added an index would have left the row out of it.

**Cause.** A nested schema change is refused if running code relies on what it changes. A statement counted as running only if its own functions could change
the schema, and those of a deferred trigger are not among them.

**Fix.** Every statement counts, so the trigger gets 55006.

**Cost.** None.

**Repair.** Write such rows again, and create again any index that such a trigger made.
