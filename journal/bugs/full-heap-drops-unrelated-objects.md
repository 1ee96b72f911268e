# A DROP … CASCADE on a node that was short of memory dropped unrelated views and checks

- **Kind:** lost data
- **State:** mended
- **Test:** `TestFullHeapIsNoDependency` in `internal/sql/engine`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The end of a connection with a temporary table was enough.

**Cause.** Any error from compiling a stored text counted as a dependency, 53000 too.

**Fix.** Only an error about a name, a type or a literal counts. Any other fails the `DROP`.

**Cost.** None.

**Repair.** Compare `pg_dump --schema-only` with the migrations, and create again what is missing.
