# A dump that has a call with `VARIADIC` does not load

- **Kind:** promise
- **State:** mended
- **Test:** `TestDumpedCallWithVariadicLoads` in `internal/sql/session`
- **Found by:** tests of dumps, restores and upgrades on real processes, after 8a43593f

**How it showed.** PostgreSQL dumps `jsonb_extract_path_text(j, 'a')` in an index, a check or a view as `jsonb_extract_path_text(j, VARIADIC ARRAY['a'::text])`.
Tidewater takes the first, and gives 0A000 for the second.

**Cause.** The planner refuses `VARIADIC` in any call.

**Fix.** The elements of `VARIADIC ARRAY[…]` are taken as the arguments of a built-in function that repeats its last. Any other use of the word still gets 0A000, and so does this one until the upgrade is finalized.
At first it also did in a new cluster's first table, as a review found: see `TestFirstTableOfAClusterMayHaveVariadic`.

**Cost.** None.
