# In PL/pgSQL, `CALL` set `FOUND`, and `NOTIFY` cleared it

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/found.txt` in `internal/sql/sqltest`
- **Found by:** a tester of clients

**How it showed.** A function debited a card if it had enough, called a procedure, and credited another `IF FOUND`. It credited although
nothing had been debited. With `NOTIFY`, `LOCK TABLE` or `SET CONSTRAINTS` in that place, a debit was never credited. `CALL` also set
`ROW_COUNT` to 1, and the handler of an error of `INTO` saw the `FOUND` and `ROW_COUNT` of the statement before.

**Cause.** Every statement but a schema change counted as a query, and was counted only once its `INTO` had succeeded.

**Fix.** `tallyOf` says what each kind of statement sets, as in PostgreSQL, and that is done before `INTO` is judged.

**Cost.** None.

**Repair.** Look for functions that test `FOUND` or `ROW_COUNT` after one of those statements, and check what they have written.
