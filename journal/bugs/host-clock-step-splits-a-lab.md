# After a step of the host's clock, a lab's node that restarted was fenced

- **Kind:** test
- **State:** mended
- **Test:** `TestProcessesAgreeAfterAStepOfTheHostsClock` in `internal/harness/lab/fault`
- **Found by:** the outside review of 0f3ed47

**How it showed.** It was read in the code. A test on a lab could then fail for no fault of the system. Real clusters were not touched.

**Cause.** Each process of a lab read the host's wall clock once, as it started, and followed the monotonic clock from there. So only those
that started after a step saw it.

**Fix.** The board says which time of day belongs to the host's monotonic clock. It is set anew only by a process that finds no other with
the board open (`shareTime`).

**Cost.** One more file in a lab's folder.
