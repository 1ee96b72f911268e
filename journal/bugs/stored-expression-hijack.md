# A role that could create a function became a superuser through others' views, checks, defaults and indexes

- **Kind:** security
- **State:** mended
- **Test:** `TestScripts/bindings.txt`, `TestDefinitionsOfAnEarlierReleaseAreBound` and `TestCopyOfADatabaseCallsItsOwnFunctions` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A later `f(varchar)`, `text(int)` or `lower(varchar)` ran in place of what a superuser's view had been written for. As
`new-overload-corrupts-an-index` and `dropped-overload-changes-a-generated-column`, an honest overload made an index miss rows and changed a column's values.

**Cause.** Definitions are kept as text. A call had its function's schema but not its identity, a bare name was sought in `public` too, and a
rename looked all names up again by a search path.

**Fix.** The search path is used once, when the author writes the text. A call of a user's function is stored with that function's OID
(plan/bind.go), and its arguments with their casts. A bare name means only what is built in, and a rename reads the text as stored. As in PostgreSQL,
a column's new type has its table's calls choose again. A catalog of an earlier release is converted as each node reads it, and stored so by the next
schema change (migrate/rebind.go): a view goes by the OIDs that it had recorded, an index or a check by the functions that are older than it.

**Cost.** The catalog's format: earlier releases cannot read its texts. Until the first schema change, a node takes longer to read an earlier catalog.

**Repair.** An index or a generated column whose function had been displaced holds values of both functions. Find the candidates with
`SELECT proname FROM pg_proc WHERE oid >= 16384 GROUP BY pronamespace, proname HAVING count(*) > 1`, and drop and create each index or generated column that calls one.
An earlier release also kept such an index when its function was dropped, if another overload fitted. That query does not find it, so create again any index that has outlived a `DROP FUNCTION` of its name.
The age of a default, a generated column or a trigger's condition is not recorded: it keeps a later overload if that belongs to the table's owner or a superuser.
If untrusted roles could create functions, review the superusers in `pg_roles`.
