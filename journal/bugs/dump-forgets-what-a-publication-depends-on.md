# `pg_restore --jobs` left a table empty, or out of its publication

- **Kind:** promise
- **State:** mended
- **Test:** `TestMembersOfAPublicationDependOnIt` in `internal/sql/sqltest`
- **Found by:** tests of dumps, restores and upgrades on real processes, after 8a43593f

**How it showed.** `ALTER PUBLICATION … ADD TABLE` ran before the publication was made, or aborted the table's `COPY`.

**Cause.** `pg_depend` had no rows for a publication's tables and schemas.

**Fix.** One list of members feeds `pg_publication_rel`, `pg_publication_namespace`, `pg_depend` and `pg_describe_object`.

**Cost.** None.
