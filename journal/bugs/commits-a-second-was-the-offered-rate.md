# A run that fell behind still printed its offered rate as commits a second

- **Kind:** test
- **State:** mended
- **Test:** `TestABacklogIsNotCommitted` in `internal/harness/workload`
- **Found by:** an outside review of 099e3b7

**How it showed.** `bench` printed 150,000 commits a second while waits grew to 22 s, and a CPU a commit that was too low by as much.

**Cause.** Commits were counted by when their requests were due, so those that ended long after the measured time counted. The CPU was read for the measured time alone.

**Fix.** Commits count by when they end, for Ferrolink and every load. The offered rate is printed beside them.

**Cost.** A run with no warm-up counts one wait's worth fewer. Earlier figures of runs that were not held cannot be compared with new ones.
