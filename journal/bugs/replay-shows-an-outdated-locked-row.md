# Under replay, `FOR UPDATE` could show a row as it no longer was

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestReplayShowsNoOutdatedRow` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** A worker bumped a busy counter, and then locked a job that another had just finished. It was shown the job as pending, and got 40001 only at its `COMMIT`.

**Cause.** The counter kept the snapshot from moving, and under `tidewater.replay` every conflict was left to the commit.

**Fix.** It gets 40001 at its `FOR UPDATE` if a column that this looks at has changed. At first any change of the row did that, and a test of replay end to end showed that this refused transactions which a replay can save.

**Cost.** Two more reads of the rows, where the snapshot cannot move. A lock that is taken after a join or a sort, or without waiting, counts as looking at all columns.
