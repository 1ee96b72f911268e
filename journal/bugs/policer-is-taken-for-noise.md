# A stream behind a policer took its losses for noise, and flooded the link

- **Kind:** promise
- **State:** mended
- **Test:** `TestPolicerIsNotTakenForNoise` in `internal/transport/datagram`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** With other seeds, `TestNarrowLinkIsNotFlooded` offered up to 18% in vain, where it had been 13% at most before streams
held trials.

**Cause.** The smallest stream on a full link can lose half of its packets for seconds. A policer's queue is shorter than what a trial put
down to jitter.

**Fix.** A trial in which most packets were over 3 ms late needs sixteen times the evidence.

**Cost.** A link that has both that much jitter and over 30% loss is found to be noisy only after half a minute or more.
