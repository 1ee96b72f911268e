# An open transaction went on reading rows that a new policy hid

- **Kind:** security
- **State:** mended
- **Test:** `TestOpenTransactionLosesRowsThatPoliciesHaveTaken` in `internal/sql/sqltest`
- **Found by:** a developer, by comparing with PostgreSQL

**How it showed.** Before any release had row security. After a policy was added or tightened, or `BYPASSRLS` taken away, a transaction at `REPEATABLE READ` or
`SERIALIZABLE` could still read all that it could before, as of its snapshot. It could commit no write.

**Cause.** Policies are compiled into statements from the snapshot's catalog. Only privileges were checked again against a newer one.

**Fix.** That check also compares the policies that hold for each of the statement's tables, and refuses the statement if they may have become narrower.

**Cost.** Conditions are compared as texts, so one that is reworded, or whose column is renamed, also ends such a transaction.
