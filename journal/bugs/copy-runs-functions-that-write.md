# The copy of a template had rows that the template had not

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCopyRunsNoFunctionThatWrites` and `TestCopyComputesNoIndexFromOneThatIsStillEmpty` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** An index that holds a `regclass` called a function, declared immutable, that reached an `INSERT` and `nextval`. Both
acted on the copy, with the rights of the table's owner. A `NOTIFY` went to the creator's database. A function that read a table by an index
that was still empty left wrong entries.

**Cause.** Such an index is [filled anew](copy-of-a-template-names-the-template.md), and nothing asked whether its functions write or use
tables.

**Fix.** A template with such an index is refused.

**Cost.** That `CREATE DATABASE` gets 0A000.
