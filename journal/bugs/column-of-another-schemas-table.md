# A DELETE took every row, because `live.trip.id` meant the column of `archive.trip`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/lookalikes.txt` in `internal/sql/sqltest`

**How it showed.** With two tables of one name at two levels of a query, `archive.trip.id = live.trip.id` compared a column with
itself. So did `live.trip.*`, and an alias or a subquery called `trip` took the name too.

**Cause.** A name was looked up by its table alone. Its schema only had to have some relation of that name.

**Fix.** A relation knows its schema unless an alias hides it, and `relationNamed`, through which every dotted name goes, passes
over those of other schemas. A view keeps the schema in such a name, and follows it when it changes.

**Cost.** Renaming a table that a view names where another of its name hides it is 0A000. `schema.alias.column` is 42P01, as in
PostgreSQL.

**Repair.** A view that was made with such a name stored the wrong column: `pg_get_viewdef` shows `trip.id = trip.id`. Create it
again. `tidewater.changes` shows what such a statement did, as far back as it reaches, and a backup has the older rows.
