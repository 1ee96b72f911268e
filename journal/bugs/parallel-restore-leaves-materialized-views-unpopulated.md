# `pg_restore --jobs` leaves materialized views unpopulated

- **Kind:** promise
- **State:** open
- **Test:** `TestEightViewsAreRefreshedAtOnce` in `internal/harness/sim`
- **Found by:** tests of dumps, restores and upgrades on real processes, after 8a43593f

**How it showed.** Eight workers refreshed a view each, of one table of 100,000 rows. Some got 53000. `pg_restore` ended with status 1, and those views could not be read.

**Cause.** Not confirmed. A `REFRESH` is a schema change, so each seems to lose to any other that commits while it runs its query. They then take turns, and those
that would wait too long are refused. `pg_restore` does not retry.

**Fix.** None yet. Refresh those views afterwards, or restore without `--jobs`.
