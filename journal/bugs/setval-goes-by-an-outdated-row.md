# Under replay, a `setval` from an outdated row outlasted its 40001

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSetvalFromAnOutdatedRowSetsNothing` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** A transaction locked a row that had changed, and set a sequence from it. The statement got 40001, but the sequence had the old value, and ids repeated.

**Cause.** A pass that had used such a row was let act, although it was [yet to be tried both ways](replay-refuses-the-update-of-a-locked-row.md).

**Fix.** Such a pass gets its 40001 before it does anything that cannot be taken back.

**Cost.** None.
