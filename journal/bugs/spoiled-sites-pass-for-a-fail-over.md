# With old logs in two sites the cluster waited for good, and status spoke of a fail-over

- **Kind:** promise
- **State:** mended
- **Test:** `TestStatusNamesAStoreThatIsAheadOfTheLogs` and `TestNoEpochEndsWhileTheLastOnesEndIsMissing` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. Every node was within reach, and status advised to bring back those that were not.

**Cause.** Only the steward's log said that a store was ahead of every copy of a log. And status told of rows that no disk can bring up to
date only while some node was away.

**Fix.** Status says both, and names the store.

**Cost.** None.
