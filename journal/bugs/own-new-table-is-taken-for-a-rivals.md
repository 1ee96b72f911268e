# A role can be denied the table that it has just made

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestOwnNewTableIsNotTakenForARivals` in `internal/sql/sqltest`
- **Found by:** a review of [an earlier fix](drop-undoes-a-revocation.md), on real processes

**How it showed.** An ordinary role made a table in an open transaction, and another connection committed a table of its own. The first role's `INSERT` then got 42501, after which no client tries again.

**Cause.** Both tables had the same OID, so the check for revoked privileges took the one for the other.

**Fix.** None yet. The check must know which objects the transaction has made. The name does not tell, since a table may have been renamed. The commit would get 40001 in any case.
