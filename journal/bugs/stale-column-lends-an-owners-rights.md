# The reader of a generated column became its owner, and its owner the reader

- **Kind:** security
- **State:** mended
- **Test:** `TestStaleColumnIsComputedWithNothingThatItsReaderPlanted`, `TestStaleColumnDefersNoTriggerToItsReader` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A column that is [computed as it is read](generated-column-keeps-old-regexp.md) called a function whose body used a bare
name. A role with only `SELECT` put a function of that name in its own search path, and it ran as the superuser who owned the table. The
other way round, a role with `CREATEDB` made such a column by [copying a template](copy-keeps-a-generated-oid.md). Its function deferred a
trigger, which made that role a superuser once a superuser had read the table.

**Cause.** The column ran as its table's owner, but with none of the guards of a rewrite.

**Fix.** As in a rewrite, it may neither defer a trigger nor change the schema. For a reader who does not own the table it uses only the
functions, tables and views of roles that have the rights of the table's owner, or of the owner of a function that the column names.

**Cost.** Such a reader gets 42501, also if the column's function uses a third role's object on purpose, until the column has been brought
up to date as the runbook says.
