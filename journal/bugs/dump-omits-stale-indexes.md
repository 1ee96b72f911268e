# `pg_dump` left out the indexes that an upgrade had set aside

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStaleIndexIsDumpedAndCanBeFilledAgain` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A database that was loaded from the dump lacked a unique index, and nothing said so.

**Cause.** [Such an index](index-keeps-old-regexp.md) was shown as not valid, and `pg_dump` passes over those.

**Fix.** It is shown as valid, with `pg_index.indcheckxmin`, which in PostgreSQL too says that queries may not use an index. Whatever fills
it anew, such as a rewrite of its table, now also ends its staleness.

**Cost.** None.

**Repair.** Compare `pg_indexes` of a database that was loaded from such a dump with that of its source.
