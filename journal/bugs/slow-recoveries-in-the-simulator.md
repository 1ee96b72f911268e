# Three simulator seeds in a million were not whole 30 s after their faults

- **Kind:** test
- **State:** not a bug
- **Test:** `TestSeeds` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Seeds 1422764, 1600860 and 1958479 of `simulator-seeds-fail` recovered after 31 to 36 s. The promise is 60 s, and the simulator asks for half of that.

**Cause.** Nothing hung. In each, several stores copied whole buckets from one. That one queues an empty job behind its writes for each chunk, and the simulator charges
any such job the time of a sync, up to 30 ms. So it served about 50 chunks a second, of the 1,280 that five stores needed. In two of the seeds those five had
[discarded intact rows](stores-discard-rows-while-logs-are-away.md), which was a bug of its own.

**Fix.** None, and the limit stays. A seed does not replay once the cores have changed.

**Cost.** None.
