# In the copy of a template, a `regclass` column showed numbers and matched no table

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRowsOfACopyNameItsOwnObjects` in `internal/sql/sqltest`

**How it showed.** After `CREATE DATABASE … TEMPLATE`, `WHERE t = 'log'::regclass` found no row. So it was with `regproc`, `regtype` and
their kin.

**Cause.** The copy's objects get new OIDs, and its rows were copied as they were stored. In PostgreSQL a copy keeps the OIDs.

**Fix.** Such columns are renumbered as they are copied, and the indexes that hold them are filled anew. A plain `oid` may be any number,
and stays.

**Cost.** A template is refused with 0A000 if an index with an expression or a `WHERE` holds such a column, since no function can be run in
the copy before it exists.

**Repair.** In the template, cast the column to `text`; in the copy, set it from those names.
