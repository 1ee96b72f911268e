# `pg_restore --jobs` leaves materialized views unpopulated

- **Kind:** promise
- **State:** mended
- **Test:** `TestEightViewsAreRefreshedAtOnce` in `internal/harness/sim`
- **Found by:** tests of dumps, restores and upgrades on real processes, after 8a43593f

**How it showed.** Eight workers refreshed a view each, of one table of 100,000 rows. Some got 53000. `pg_restore` ended with status 1, and those views could not be read.

**Cause.** A `REFRESH` is a schema change, so each lost to any other that committed while it ran its query. They then took turns, and those that would wait too long were refused.

**Fix.** As a transaction of its own, the `REFRESH` of an unpopulated view first commits its rows, which no query can see, and then makes a small schema change. Other slow schema changes,
such as foreign keys, still take turns. If their client has set `lock_timeout` to 0, as `pg_restore` does, they try again for as long as others succeed.

**Cost.** Two commits in place of one. If the node fails between them, the view stays unpopulated, and its rows take room until the next `REFRESH`. `tidewater.changes` shows them.
