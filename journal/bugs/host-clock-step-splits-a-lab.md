# After a step of the host's clock, a lab's node that restarts is fenced

- **Kind:** test
- **State:** open
- **Test:** `TestProcessesAgreeAfterAStepOfTheHostsClock` in `internal/lab/fault`

**How it showed.** It was read in the code. A test on a lab can then fail for no fault of the system. Real clusters are not touched.

**Cause.** Each process of a lab reads the host's wall clock once, as it starts, and follows the monotonic clock from there. So only those that start after a step see it.

**Fix.** None was tried. The board could keep one origin for all processes, which must be renewed when the host itself has restarted.

**Cost.** None.
