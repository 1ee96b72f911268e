# A role could still read and write a table that had been taken from it

- **Kind:** security
- **State:** mended
- **Test:** `TestFormerOwnerKeepsNoGrant` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A role owned a table, and was also named in a `GRANT ALL`, as setup scripts do. After `ALTER TABLE … OWNER TO` or
`REASSIGN OWNED` it kept every privilege. So it was with views, sequences, functions, schemas and databases. A sibling: the sequence of a
`serial` column that somebody added to another role's table had the default privileges of whoever added it.

**Cause.** A grant to the owner was stored like any other, although no catalog shows it, and outlasted the ownership. In PostgreSQL it
passes to the new owner.

**Fix.** Every change of owner goes through `Object.GiveTo`, which removes it. A column's sequence begins with the default privileges of the
table's owner.

**Cost.** None.

**Repair.** If an object has changed hands, look for its former owner in `\dp`, `\df+`, `\dn+` and `\l`, and revoke what it should not have.
