# A slot was lost, and the archive got a gap, though every disk had room

- **Kind:** lost data
- **State:** mended
- **Test:** `TestReaderIsWaitedForOnDisksThatOthersMostlyFill` in `internal/harness/sim`
- **Found by:** two scripts of a tester, on a machine whose large disk others had mostly filled

**How it showed.** With under a tenth of each disk free, which was 20 GB, the logs were trimmed to `history_mib`. A reader that was away for seconds was lost.

**Cause.** Logs were kept for readers by the rule for absent stores, which leaves a tenth of the disk free beside the reserve. A store can copy its rows afterwards, and a reader cannot.

**Fix.** Readers have a bound of their own, which leaves a hundredth. The logs still give way before any row is refused. Below that a reader is lost, and is told so: the only other choice is to stop all commits for it.

**Cost.** While a reader is away, such a disk has less room for a second copy of rows.
