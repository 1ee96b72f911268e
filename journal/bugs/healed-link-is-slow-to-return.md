# Commits waited a second when they came back to a link that had been very lossy

- **Kind:** hang
- **State:** mended
- **Test:** `TestStreamThatWasGoneAroundOpensWideAgain` in `internal/transport/datagram`, `TestMeterKeepsToADetourThroughALuckyMoment` in `internal/transport`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** In the transport's model, a log that returned from a detour ten seconds after the healing was a second late. And a detour
could end while its link still lost packets, or last for 6 s after the healing, in which that link was no relay for another that failed.

**Cause.** Only traffic raises a stream's rate, so one that was gone around kept the rate to which it had been cut. The way back was judged
by the last 6 s, most of whose packets were from before the link changed.

**Fix.** An idle stream opens wide again once its link is no longer known to be narrow. The count of losses begins anew when a link turns
lossy, and 1.4 s with next to none end the detour.

**Cost.** None.
