# A row filter took the insertion of an update that had been split

- **Kind:** lost data
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`, and `TestSwapOfFormat9IsNotSplitUnderUnlikeFilters` in `internal/sql/sqltest`
- **Found by:** a black-box test of 8a43593f, on real processes

**How it showed.** With insertions and updates under different filters, a swap of unique values deleted a row at the subscriber.

**Cause.** An update was split if all three kinds of write were published, whatever their filters.

**Fix.** A swap [goes as updates](swap-resets-a-subscribers-columns.md). In a commit without steps, an update is split only if the three kinds have
the same filters.

**Cost.** None.
