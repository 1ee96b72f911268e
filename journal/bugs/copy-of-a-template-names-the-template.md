# In the copy of a template, a `regclass` column showed numbers and matched no table

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRowsOfACopyNameItsOwnObjects` and `TestCopyComputesTheIndexesThatHoldOIDs` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** After `CREATE DATABASE … TEMPLATE`, `WHERE t = 'log'::regclass` found no row. So it was with `regproc`, `regtype` and
their kin.

**Cause.** The copy's objects get new OIDs, and its rows were copied as they were stored. In PostgreSQL a copy keeps the OIDs.

**Fix.** Such columns are renumbered as they are copied, and the indexes that hold them are filled anew. A plain `oid` may be any number,
and stays.

**Cost.** A template is refused with 0A000 if such an index calls a function that uses `EXECUTE` or reads the catalogs, which would look
its names up in the wrong database. Other functions run as the table's owner.

**Repair.** In the template, cast the column to `text`; in the copy, set it from those names.
