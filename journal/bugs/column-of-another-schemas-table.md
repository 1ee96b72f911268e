# A DELETE took every row, because `live.trip.id` meant the column of `archive.trip`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/lookalikes.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** With two tables of one name at two levels of a query, `archive.trip.id = live.trip.id` compared a column with
itself. So did `live.trip.*`, and an alias or a subquery called `trip` took the name too.

**Cause.** A name was looked up by its table alone. Its schema only had to have some relation of that name.

**Fix.** A relation knows its schema unless an alias hides it, and `relationNamed`, through which every dotted name goes, passes
over those of other schemas. Two such tables may also stand in one `FROM`. A view gives them aliases of their own, so that they
can be moved and renamed.

**Cost.** `schema.alias.column` is 42P01, as in PostgreSQL.

**Repair.** A view that was made with such a name stored the wrong column: `pg_get_viewdef` shows `trip.id = trip.id`. Create it
again. `tidewater.changes` shows what such a statement did, as far back as it reaches, and a backup has the older rows.
