# A role that could delete a parent ran its own function as the owner of the child

- **Kind:** security
- **State:** mended
- **Test:** `TestCascadeComputesOldIndexEntriesWithNothingThatItsCauserPlanted` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** The child had `ON DELETE CASCADE`, and an index whose function used a bare name. The role put a function of that name in
its own search path, and deleted a parent. The function ran as the superuser who owned the child.

**Cause.** The action runs as the child's owner, by the search path of whoever caused it. It computes the index entries of the rows that go,
which PostgreSQL never does.

**Fix.** Unless that role owns the child, those entries use only the functions, tables and views of roles that have the rights of its owner,
or of the owner of a function that the child's definition names. `BEFORE` triggers and new rows go by the search path as they do in
PostgreSQL, so their functions should set their own.

**Cost.** Such a `DELETE` or `UPDATE` gets 42501, also if the index's function uses a third role's object on purpose.
