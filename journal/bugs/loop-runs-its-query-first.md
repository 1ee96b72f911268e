# A `FOR` loop was given rows from before its own earlier turns, though it had locked them

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A loop over `FOR UPDATE` got the old values of a row that an earlier turn had changed, where PostgreSQL passes it over. A
function in the query missed what earlier turns had written, and `pg_try_advisory_lock` took a lock for every row of a loop that left at the
first.

**Cause.** The query ran to its end first, unless the loop could be left early and called a user's function.

**Fix.** Any loop whose query locks rows or calls a volatile function runs it as a cursor does. A `DO` block or a procedure fetches ahead
only in a transaction block, as in PostgreSQL. `turns.txt` has the cases.

**Cost.** A function with such a loop is bound late. So it runs only at its gateway, and counts as one that may write. Its body gets 55006
if it changes the definition of something that the query itself names, [with exceptions](loop-cannot-alter-what-its-functions-use.md).
