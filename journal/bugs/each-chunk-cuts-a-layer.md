# Stores that were rebuilt from one with a slow disk took 27 s for a few rows

- **Kind:** hang
- **State:** mended
- **Test:** `TestCopiesDoNotEachWaitForALayerOfTheirOwn` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** Seed 42031653, at e22cf7f. Three stores were rebuilt at once, from nodes whose writes took up to 30 ms. Each got about
ten buckets a second, though nearly all were empty, and central did not serve meanwhile.

**Cause.** A bucket is asked for as of the frontier at which its copy begins, so nearly every request named a later timestamp than the last.
The source cut and wrote a layer for each, and queued a second job behind that. All requests of all copiers waited in that one queue.

**Fix.** The source serves requests in batches. Those that come while one is prepared make up the next, which cuts one layer at most. A chunk
is still never older than was asked. In that seed the rebuilds now take 5 s.

**Cost.** A request may wait for the batch before its own.
