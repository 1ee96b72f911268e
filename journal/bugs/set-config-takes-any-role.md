# `set_config` accepted a role that `SET ROLE` refuses

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSetConfigRefusesAForbiddenRole` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** The call succeeded, and every later statement failed. It gained no privilege, since each statement checks the role again.

**Cause.** The query is answered without a catalog, and only `SET` had the role checked.

**Fix.** A query that changes the role is followed by the same check, ahead of its answer.

**Cost.** Such a query takes a round trip, as `SET ROLE` does.
