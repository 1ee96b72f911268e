# An attempt of the clients' loop was sent again without its writes

- **Kind:** lost data
- **State:** mended
- **Test:** `TestRepeatedAttemptIsSentHomeWhole` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** In seed 459, with two adjudicators, a fare was told its new balance and `COMMIT`, and nothing was written. With other transactions the
request was malformed, and its client got 40003.

**Cause.** The request met a lock at an adjudicator that was not home, which sent it back. The session that took it over from the loop ended the submission,
as it always had for calls, and that cleared its reads and writes. It then sent home what was left, which had nothing to conflict with.

**Fix.** A submission that is due to be sent again is not ended, as in the gateway's own loop.

**Cost.** None.

The loop's attempts have [since been deleted](../every-call.md), so the test is now of a session's.
