# A role could be denied the table that it had just made

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOwnNewTableIsNotTakenForARivals` in `internal/sql/sqltest`
- **Found by:** a review of [an earlier fix](drop-undoes-a-revocation.md), on real processes

**How it showed.** An ordinary role made a table in an open transaction, and another connection committed a table of its own. The first role's `INSERT` then got 42501, after which no client tries again.

**Cause.** Both tables had the same OID, so the check for revoked privileges took the one for the other.

**Fix.** The check knows from which OID on objects and roles are the transaction's own. Where it would refuse one of those it gives 40001, which the commit would get in any case.

**Cost.** None.
