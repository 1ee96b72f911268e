# FOR UPDATE could show a row as it no longer was

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRetryWithManyLocksSeesEachRowAsItIsAndWins` and `TestLockedRowIsCurrentUnderReplay` in `internal/harness/sim`
- **Found by:** a review of the documented exceptions to what locks promise

**How it showed.** A client that held a row read an old balance from it. Its commit failed, but it may have acted by then. That befell a connection that had just lost at two earlier locks of the same transaction,
and under `tidewater.replay` a later read of other columns.

**Cause.** Both were exceptions that we had made on purpose. The first let a doomed try run on, so that the next had all its rows reserved and won within five. The second left the conflict to the replay.

**Fix.** A lock on a row that has changed gives 40001 whenever the snapshot cannot move. Under replay that is left to the first read which would see a difference. After two such losses the next try was at first *wary*: it reserved what each statement touched, moved its snapshot, and ran the statement again. That [broke another promise](wary-retry-moves-its-snapshot-between-locks.md), and is gone.

**Cost.** Each lock can cost a try. Under replay, a plain read whose result is too large to hold back is run again (`TestLargeResultIsReadBesideAnOutdatedRow`), and an update of such a row [gave 40001](replay-refuses-the-update-of-a-locked-row.md).
