# A bad block among old versions kept a store from moving any large commit

- **Kind:** promise
- **State:** mended
- **Test:** `TestBadBlockAmongOldVersionsStopsNoMove` in `internal/storage/store`
- **Found by:** a review of [an earlier fix](damaged-store-is-never-replaced-beside-large-commits.md)

**How it showed.** In the test, the store gathered all of 96 links, each of which slows its reads. The earlier tests missed it, since their links named no table, and so moved no row.

**Cause.** The mover walked over all runs to find later versions of its rows, and gave up for good at the first error.

**Fix.** In a damaged store it looks up only the keys that may have been written since, and a look-up ends at the newest version.

**Cost.** None. A bad block where the pieces lie still stops the mover. The links then gather for as long as the copy from a sound store takes.
