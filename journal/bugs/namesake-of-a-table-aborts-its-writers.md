# A schema change aborted the writers of every table of that name in its database

- **Kind:** hang
- **State:** mended
- **Test:** `TestWriterDoesNotMeetAChangeOfItsTablesNamesake` in `internal/harness/sim`, and `TestNamesakeAbortsOnlyThoseWhoseNamesMayLeadToIt` in `internal/sql/engine`
- **Found by:** a test of real processes through their clients

**How it showed.** A role truncated its own table once a second. Every transaction of over 4 s that wrote a table of the same name, in another schema, failed at each try.

**Cause.** A name's definition spanned all schemas, since a search path may lead to any. A very slow retry reserves no definition.

**Fix.** A name also has a definition in each schema, and from format 10 a commit is checked only for those where it was looked for, whether or not they exist or may be used. That holds for functions, types and partitions too.
A schema change still writes the wide one, so the finalization need abort nobody. Kept plans and running code still go by the wide one, which also covers temporary objects.

**Cost.** A request has up to one definition for each entry of its search path: two for a table, by default, where it had one. A schema change writes two or three keys for each name.
Roles without a schema of their own share their plans, so a plan cannot name the schema that `"$user"` may come to mean. It relies on which of the schemas that are named after roles have the name.
So a `CREATE` or `DROP` of a namesake in such a schema still aborts [those roles' writers](namesake-in-a-roles-schema-aborts-writers.md).
