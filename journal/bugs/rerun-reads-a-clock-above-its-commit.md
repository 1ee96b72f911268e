# A rerun could read a clock_timestamp() that lay above its own commit

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCommitIsAboveAClockThatOnlyItsRerunReads`
- **Found by:** a seed of the simulator's SQL, before the release

A call kept a time 25 ms above its commit, and the next call on the same row kept an earlier one.

`clock_timestamp()` is never before `now()`, which comes from the gateway's clock. SQL took the later of the two by itself. If the first attempt had read no clock,
since it took another branch, the adjudicator never heard of that time, and stamped the commit below it.

The transaction's beginning now goes along with each reading, and the adjudicator stamps the commit above both. As for a first attempt, one gateway can lead the timestamps by at most 80 ms.
