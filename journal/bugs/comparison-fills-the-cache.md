# The comparison of copies read through the cache

- **Kind:** promise
- **State:** mended
- **Test:** `TestVisitReadsTheFilesAndCachesNothing` in `internal/storage/store`
- **Found by:** an end-to-end test

**How it showed.** A test spoils the files of a table that nobody has read, and then reads it. Once, a store did not notice within a minute.

**Cause.** The comparison in the background read rows as a transaction does. So it filled the cache with rows that nobody wanted, and compared what the cache held,
where the file might hold something else. The test's log does not show that a pass had read that table, but a pass does so within minutes.

**Fix.** The comparison reads rows from the files, and keeps none.
