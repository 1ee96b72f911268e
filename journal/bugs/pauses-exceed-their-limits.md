# Under spread, a fault can still keep a writer of a hot row waiting for over 2 s

- **Kind:** promise
- **State:** open
- **Test:** `TestClusterKeepsItsPromises` and `TestAnswersStayRightThroughFaults` in `internal/check`

**How it showed.** In `tidewater check --duration 10m --seed 202 --placement spread`, which [failed in 7 of 35 faults](../../bench/checks.md), with waits of up to 9.9 s.
Seed 201, under `auto`, passes. These runs of 202 were made while the fixes below went in, on ten cores of their own and a disk that others kept busy. None was repeated.

| with | faults | over their limit |
| --- | --- | --- |
| the retreat | 41 | hot rows for 2.2 s, after a hand-off, and for 2.1 s, in a borrowed scan |
| and the fixes for those | 40 | the load for 3.6 s, as nodes were unready, and hot rows for 2.6 s, beside a slow store |
| and for those | 21 | the load for 2.1 s in the first fault. Three more faults as the disk stalled, which then kept the load behind for a minute with no fault, and so ended the run |
| and the rest, but for a site's votes | 39 | a cut that moved, for 11.6 s; hot rows for 2.0 and 2.6 s |
| all | 41 | none. But hot rows waited 1.8 s of their 2, and nothing was changed for the two waits above |

**Cause.** There is no single one. Mended are [a backlog under `spread`](spread-backlog-grows-in-a-fault.md), [borrowed scans](borrowed-scan-takes-seconds.md),
[readiness in a pause](pause-makes-every-node-unready.md), [reservations that had ended](writer-waits-for-a-reservation-that-has-ended.md), [a site's votes](site-lost-node-by-node-loses-its-vote.md),
[a cut that moves](cut-that-moves-pauses-too-long.md), [a slow link](one-slow-link-pauses-spread.md) and [a chain of locks](write-waits-behind-chain-of-locks.md).
What is left is a sum. In both of those waits, one transaction met a conflict, a hand-off that was no fail-over, and another client's reservation, and in the longer one the fail-over as well.
Under `spread` each of those takes half a second or more. A reservation cannot be broken, since its client is promised its turn.

**Fix.** `TestPausesKeepTheirLimits` holds real processes to the limits in four faults under `auto`. In two under `spread` it reports a long pause as this bug, and so do the two tests above, which share their cores.
Left to try: fewer hand-offs,
by gathering all of a busy cluster's contended tables at once, and a shorter wait for gateways to reassert their locks.

**Cost.** None.
