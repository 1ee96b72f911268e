# Under replay, a blind addition kept its first `clock_timestamp()`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestReplayedAdditionDoesNotKeepItsClock` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** Two transactions added to one account, and stored the time. The one that committed later had the other in its snapshot, and the earlier time.

**Cause.** An attempt that had read the clock was kept from being amended by its deltas only if it came in one message.

**Fix.** No attempt that has read the clock is amended. It is replayed, and reads the clock again.

**Cost.** Like any other replay, it gets 40001 if its client was shown that time.
