# Over narrow links, `tidewater restore` stalled the new cluster and gave up

- **Kind:** hang
- **State:** mended
- **Test:** `TestRestoreSendsOneBatchAtATimeUntilOneHasGoneWell` and `TestThrottleWidensAndNarrows` in `internal/server/backup`
- **Found by:** a tester of the operator's tools

**How it showed.** At 10 Mbit/s a restore of 36 MB failed after a minute, and so did each repeat. Nothing was lost.

**Cause.** It kept 16 batches of 1 MiB under way, which is 13 s of that link, and more than a commit may take. Each that timed out was sent
again behind its own copy.

**Fix.** It begins with one batch. Each that takes under 2 s allows one more, up to 16, and each that fails or takes longer halves the
number: `backup/throttle.go`. A repeat waits its turn too. At 5 Mbit/s [it still fails](many-large-commits-stall-narrow-links.md).

**Cost.** A restore takes about four round trips to reach its full speed.
