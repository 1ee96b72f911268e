# A role called a function without `EXECUTE`, through the default of a parameter

- **Kind:** security
- **State:** mended
- **Test:** `TestOldIndexEntryChecksTheCallsInAParametersDefault` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A superuser's index called a function of that role. The role replaced it with one whose parameter had the default
`pin()`, deleted a row, and was told the result.

**Cause.** The entry of a row that goes [needs no EXECUTE if the table's owner has it](old-index-entry-calls-without-execute.md), since that
owner chose the calls. But a default is chosen by the function's owner.

**Fix.** Calls in a default are checked, unless the function's owner has the rights of the table's owner.

**Cost.** `DELETE` gets 42501 if the user may not make such a call.
