# The functions of a cursor kept a role that its own transaction had revoked

- **Kind:** security
- **State:** mended
- **Test:** `TestCursorsFunctionsLoseWhatItsTransactionRevokes` and `TestLoopsStableFunctionLosesASequence` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A cursor called a `SECURITY DEFINER` function for each row. After `REVOKE` in the same transaction, the next `FETCH`
still had the privileges, where PostgreSQL gives 42501. A loop's `STABLE` function kept those on a sequence.

**Cause.** [Guards checked afresh](loop-keeps-a-revoked-role.md) only after a change by a function of the same statement, and `nextval` had
a memory of its own.

**Fix.** A fetch that finds the roles changed, or a definition that its query uses, has its functions go by the present roles and grants. So
does `nextval`.

**Cost.** The rest of such a cursor checks privileges at each call.
