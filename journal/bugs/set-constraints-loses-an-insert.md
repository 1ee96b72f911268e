# A confirmed INSERT was lost, or an UPDATE undid a trigger's writes, when its function ran SET CONSTRAINTS

- **Kind:** lost data
- **State:** mended
- **Test:** `TestScripts` (nested.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** The statement called a function that ran `SET CONSTRAINTS ALL IMMEDIATE`, which set off a deferred trigger. If that emptied the statement's table,
the row went under the table's former id. If it updated or deleted rows, an `UPDATE` wrote them back from their older values.

**Cause.** A statement guards against what its functions can do, and such a function was taken to use no table and to change no schema.

**Fix.** It is taken to do anything, as one with `EXECUTE` is. The statement gets 55006 or 27000, as in PostgreSQL.

**Cost.** Such a function must be `VOLATILE`, as in PostgreSQL.

**Repair.** `tidewater.changes` shows what such a statement did, as far back as it reaches. Create again any index that such a trigger made.
