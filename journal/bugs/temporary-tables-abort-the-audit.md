# Temporary tables aborted an upgrade's audit, and all tenants' writes were then refused

- **Kind:** promise
- **State:** mended
- **Test:** `TestTemporaryTablesAbortNoAudit` in `internal/harness/sim`, and `TestUpgradeRebuildsTheIndexesOfTenantsWhoseFunctionsHaveOneName` in `internal/sql/sqltest`
- **Found by:** a tester, on real processes

**How it showed.** A client made a temporary table each second during `upgrade finalize`. The format rose with all computed indexes set aside, and none was rebuilt.

**Cause.** The audit's transaction read the catalog first, so any schema change aborted it. The rebuild was then refused wherever two schemas had any functions of one name.

**Fix.** The audit goes by a catalog that is not stored, and reads the real one once it has caught up. Only tables that have changed meanwhile are read again. Namesakes count only if a body that the index reaches looks them up by the path.

**Cost.** A change of a lasting function, view or enum still makes the audit start again.
