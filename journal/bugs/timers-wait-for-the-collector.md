# Beside long statements, a node's timers could wait for a whole collection

- **Kind:** promise
- **State:** mended
- **Test:** `TestTimersFireWhileTheCollectorHasTheirProcessor` in `internal/base/governor`
- **Found by:** `tidewater check --hostile`, under the attack `scans`

**How it showed.** Now and then that attack took the others' p99 to 0.4 or 0.65 s, where it is usually 0.2 s. In one such run the adjudicator's node marked for 659 ms. In a trace of another collection, a sleep of 5 ms took 288 ms, while one of the collector's workers ran for 284.

**Cause.** Each of Go's timers belongs to a processor. The collector keeps a quarter of the processors while it marks, and slots have the rest. Only a processor that finds nothing to do runs another's timers, and
[a holder's visit to the poller](long-statements-keep-a-node-from-its-network.md) always finds the holder itself.

**Fix.** While no processor is idle, one holder in each 5 ms sleeps for a moment. With three nodes of four processors on eight cores, the attack was made eight times against each version, in turns of four:

| the others' | before | now |
| --- | --- | --- |
| longest wait | 0.19 to 0.43 s; four were over 0.37 | 0.18 to 0.27 s |
| p99 | 0.16 to 0.26 s | 0.16 to 0.20 s |

`locks` gained little: 0.32 and 0.34 s before, and 0.36 and 0.25 s now. Where small requests keep every processor busy, a timer can still wait.

**Cost.** Long statements lose up to a fifth of one processor, while none is idle. That was not measured.
