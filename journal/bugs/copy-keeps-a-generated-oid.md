# In the copy of a template, a column generated as `t::oid` was not equal to `t::oid`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestColumnThatIsGeneratedFromAnOIDFollowsItIntoTheCopy` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It had the template's OID, so a search for the copy's found no row.

**Cause.** A `regclass` column is renumbered as it is copied. What was generated from it was copied as it was stored.

**Fix.** Such a column is marked as stale, like one that an earlier release generated: it is computed as it is read. Storing new values at
once could break constraints.

**Cost.** No query finds rows by an index of that column. If a constraint judges it, a statement that needs it gets 55000 until the rows are
updated.

**Repair.** In the copy, `UPDATE` the table and set the column to `DEFAULT`. Then `ALTER TABLE … ALTER … TYPE`, with the type that it has, makes it an ordinary column.
Until then, [a unique key with that column takes no new value](stale-column-takes-a-duplicate.md).
