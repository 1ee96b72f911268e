# The clients of a node that was slower than its neighbours never won a busy row

- **Kind:** promise
- **State:** mended
- **Test:** `TestRetryWinsAtANodeThatIsSlowerThanItsNeighbours` in `internal/harness/sim`
- **Found by:** `TestRestoreUndoesAMistakenDelete`, on starved cores

**How it showed.** `DELETE FROM entries`, beside 200 fares a second, lost all of its 12 attempts and got 53000, though none took a quarter of a second. At fa1dc259 that failed 7 of 9 runs of the test, with four copies and four busy loops on four cores.

**Cause.** The reservation of [a node that lags](slow-site-holds-up-writers.md) keeps out no commit. So did that of any node which was found slower than its neighbours, though its frontier was on time. A log of each grant showed that finding, and no lag, before each lost attempt.
A node earns the finding merely by having fewer processors to spare than a neighbour that has just started.

**Fix.** Only the age of the node's frontier counts.

**Cost.** A slow node's retries may keep a row's writers waiting, while the node is less than 0.5 s behind. In one run of each version of `tidewater check --faults slow-node,stutter-node --trials 4 --hold 8s --seed 5 --nodes-per-site 2 --clients 8 --load 100`,
the longest wait on a contended row was 0.77 s before and 1.24 s after, against a limit of 2 s. In the other seven faults it was 0.24 to 0.47 s before, and 0.23 to 0.53 s after.
