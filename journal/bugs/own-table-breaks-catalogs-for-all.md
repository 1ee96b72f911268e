# One role's temporary table made the system catalogs fail for everybody

- **Kind:** security
- **State:** mended
- **Test:** `TestOneRolesBrokenDefinitionDisturbsNoOther` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** After a role had made its own `CHECK` ambiguous by an overload, `pg_class`, `::regclass` and anybody's `ALTER FUNCTION` gave 42725.

**Cause.** That of [stored-expression-hijack](stored-expression-hijack.md). Besides, the catalogs and `ALTER FUNCTION` compiled every table's texts and failed with
the first that failed, and a `DROP` took any text that failed for its dependent.

**Fix.** Calls are bound. A text that cannot be compiled for another reason, such as a default that calls its own function, is shown as it is stored, and counts
neither against a change nor as its dependent. `CREATE OR REPLACE FUNCTION` may no longer take a parameter's default away, as in PostgreSQL.

**Cost.** None.
