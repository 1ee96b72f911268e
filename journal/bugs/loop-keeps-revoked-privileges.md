# The functions of a loop's query kept a privilege that its body had revoked

- **Kind:** security
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A `FOR` loop called a `SECURITY DEFINER` function for each row, and its body revoked `SELECT` on a table from the
function's owner. The next call still read the table. PostgreSQL gives 42501.

**Cause.** Grants were [left out of the comparison](loop-cannot-grant.md) for a query that only reads, since it has been admitted. But its
functions are admitted at each call, by the grants that they were compiled with.

**Fix.** After such a change they [go by the present grants](loop-cannot-alter-what-its-functions-use.md). `turns.txt` has the cases.

**Cost.** A `REVOKE` by one of those functions themselves, on what the query uses, gets 55006.
