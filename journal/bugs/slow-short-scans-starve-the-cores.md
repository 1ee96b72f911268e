# Short scans that turned out slow kept a node's own cores from running

- **Kind:** promise
- **State:** mended
- **Test:** `TestUncountedWorkNeedsASlotOnceItFillsTheProcessors` in `internal/base/governor`
- **Found by:** tests of a job queue on real processes

**How it showed.** [200 workers polled a queue](polls-behind-a-failed-job-cause-fail-overs.md), each for tens of milliseconds. The adjudicator was taken for silent, with no fault.

**Cause.** A scan of the node's own store runs on its session's goroutine, and is paid for by the rows that it returns. So any number could run at once, and pings waited for them all.

**Fix.** Once as many are under way as there are processors, each further one first takes a slot, as a long statement does.

**Cost.** About twice as many such scans as there are processors can wait for the disk at once.
