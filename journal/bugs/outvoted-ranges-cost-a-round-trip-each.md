# A store with many outvoted ranges in one bucket takes minutes to be rebuilt

- **Kind:** promise
- **State:** mended
- **Test:** `TestStoreWithManyOutvotedRangesInABucketIsSoonMended` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** In seed 77101479 at f5c5a38d, east still lacked rows 30 s after the faults had ended. It had asked west for 101 chunks of one bucket, four a second, and was still at it.

**Cause.** A chunk [ends at each edge of a range in quarantine](rebuilt-store-copies-a-wrong-row.md), and a bucket has one chunk on its way at a time.

**Fix.** One request spans up to 256 ranges of a table (`store/outvoted.go`). The rows in between are dropped from its answer, and still come from the store itself.

**Cost.** Up to 64 KiB cross for a range that has no other near it.
