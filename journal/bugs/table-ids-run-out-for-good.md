# A cluster could create or empty only 16.7 million tables in its life, and one role could use them all up

- **Kind:** security
- **State:** mended
- **Test:** `TestTablesOutlastTheFamilies` and `TestOneRoleCannotUseUpTheIDs` in `internal/sql/engine`
- **Found by:** the outside review of 0f3ed47

**How it showed.** One temporary table a second got there in 194 days. After that `CREATE TABLE` and `TRUNCATE` gave 54000 for ever, also after a
restore. OIDs would have wrapped round with no error.

**Cause.** An id is never used twice, and 8 of its 32 bits were kept for a table's indexes.

**Fix.** After those, each table and index takes one of the 2.1 billion ids that have the top bit set, which is 68 years at one a second. A role that
is no superuser may have taken only as many ids or OIDs as are still left, so it can never take over half. Using ids again was rejected: a store that
has copied a bucket may keep rows of a dropped table, and they would show in the new one.

**Cost.** Beyond the first 16.7 million, `spread` no longer moves a table's indexes with it, and `SKIP LOCKED` through an index conflicts more often.
