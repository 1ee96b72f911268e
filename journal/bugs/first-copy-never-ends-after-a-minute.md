# A table's first copy never ended if its subscriber missed the drop of its slot, and came back late

- **Kind:** hang
- **State:** mended
- **Test:** `TestSlotOfAFirstCopyIsFoundAfterItHasLapsed` in `test/e2e`
- **Found by:** a review of 8a43593f, by reading

**How it showed.** By reading. It is [this bug](first-copy-never-ends.md), for a subscriber that is away for over a minute, or whose connection breaks while its node lives.

**Cause.** The slot went although nothing had shown that the subscriber had its answer.

**Fix.** Such a slot stays as an orphan, which no view shows and for which no log is kept. A reader that names it gets it back, until a new slot needs its name or its room.

**Cost.** A second drop of such a slot may succeed, where PostgreSQL gives 42704.
