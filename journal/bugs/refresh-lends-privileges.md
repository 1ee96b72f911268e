# A refresh lent the privileges of whoever ran it to the view's owner

- **Kind:** security
- **State:** mended
- **Test:** `TestRefreshReadsAnInvokersViewAsTheOwner` and `TestOwnersCodeBorrowsNothingOfTheRoleThatRunsIt` in `internal/sql/sqltest`
- **Found by:** an outside review of 8a43593f

**How it showed.** A role put a `security_invoker` view of any table under a materialized view, and read the copy after a superuser's `REFRESH`. The view's functions also found names in the refresher's schemas, and could call `tidewater.status()`.

**Cause.** The query was compiled as a part of the refresher's statement, whose needs were checked before the owner's role was taken. The privilege to see the status was the connection's, whoever's code asked. A test of fifteen places where one role's code runs during another's statement found that the status leaked in all of them.

**Fix.** `compileFor` compiles such a part with the owner's schemas and a list of needs of its own, and returns the only way to run it, which checks them as the owner. The status needs the privilege of the acting role as well as the login's.

**Cost.** Under `SET ROLE`, or in a `SECURITY DEFINER` function, `tidewater.status()` needs a grant to that role too.
