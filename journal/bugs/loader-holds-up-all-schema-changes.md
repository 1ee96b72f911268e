# A loader can hold up all schema changes of its own user

- **Kind:** hang
- **State:** open
- **Test:** `TestLoaderHoldsUpNoChangeOfAnotherTable` in `internal/sql/session`
- **Found by:** a review of the change before its release

**How it showed.** While a job of `pg_restore` stalls on a table with a column of `regclass` or its kin, each schema change of the same user waits up to its `lock_timeout`. One on a killed node holds them up for 12 s.
A cycle of a loader and a row lock ends after 10 s, and both fail.

**Cause.** Its `COPY` may look up any name, and so relies on the whole catalog. Any schema change would abort it, and `pg_restore` retries nothing. So [it locks the whole catalog](../parallel-restores.md).

**Fix.** None yet. Four ways were weighed, and none was built.

- To take the lock from a stalled loader, or to rely on the definitions of the names that it meets, lets an `ADD PRIMARY KEY` of a named table abort the load.
- To rely on nothing, as PostgreSQL does, could store the OID of a table that an earlier commit has dropped.
- A definition of its own for what each name means, apart from its object's content, would be right. Every schema change would have to write those, in a new format.
- One definition for the meanings of all names would let an `ADD COLUMN` pass. But a key or an index adds a name, so the changes that `pg_restore` makes would still wait.

**Cost.** None.
