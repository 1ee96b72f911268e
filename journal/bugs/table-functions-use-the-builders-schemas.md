# A table's function called into a schema that its owner could not use

- **Kind:** security
- **State:** mended
- **Test:** `TestTablesFunctionsUseOnlyTheSchemasOfItsOwner`, `TestCascadeUsesTheSchemasOfTheChildsOwner` in `internal/sql/sqltest`
- **Found by:** a developer who read the code

**How it showed.** A role's check called `hidden.pin()`, which only the lack of `USAGE` guarded. That worked whenever a superuser built an
index, altered the table, renamed a label of its enum, or read a stale column. The other way round, a cascade got 42501 if the child's
`BEFORE` trigger, check or index used a schema that whoever deleted the parent could not.

**Cause.** The code ran with the owner's privileges, but was compiled with the schemas of the user.

**Fix.** It is compiled with the owner's, for whom `"$user"` then stands too.

**Cost.** Such a build or rewrite gets 42501.
