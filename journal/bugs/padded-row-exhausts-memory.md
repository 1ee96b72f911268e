# A row of a few kilobytes took gigabytes to read, or stopped every commit

- **Kind:** security
- **State:** mended
- **Test:** `TestPaddingIsCountedBeforeItIsDecoded` in `internal/sql/types`; also `TestRowsAreBoundedAsTheyAreDecoded`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Reading one row of 300 `char(10000000)` took 3 GB (padded-row-exhausts-memory). A scan's filter on such a column kept an
adjudicator busy for minutes (padded-filter-stalls-cluster).

**Cause.** A char's trailing spaces are stored as a count, and every bound went by the stored size.

**Fix.** The padding is worked out from the encoding, before anything is decoded. A row may have 128 MiB of it, when it is written and when
it is read. A statement pays for it as work and as memory, a filter counts it against its allowance, and a filter's own values may have 1
KiB.

**Cost.** A row with more padding gets 54000. If an earlier release stored one, it can be read only a few columns at a time, and the change
feed gives 54000 at its commit. A comparison with a value that has over 1,024 trailing spaces is no filter, so its scan conflicts with more.
