# Under spread, a fault can still keep a writer of a hot row waiting for over 2 s

- **Kind:** promise
- **State:** open
- **Test:** `TestClusterKeepsItsPromises` and `TestPausesKeepTheirLimits` in `internal/harness/check`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** In `tidewater check --duration 10m --seed 202 --placement spread`, which [failed in 7 of 35
faults](../runs/checks.md), with waits of up to 9.9 s. Seed 201, under `auto`, passes. These runs of 202 were made while the fixes below
went in, on ten cores of their own and a disk that others kept busy. None was repeated.

| with | faults | over their limit |
| --- | --- | --- |
| the retreat | 41 | hot rows for 2.2 s, after a hand-off, and for 2.1 s, in a borrowed scan |
| and the fixes for those | 40 | the load for 3.6 s, as nodes were unready, and hot rows for 2.6 s, beside a slow store |
| and for those | 21 | the load for 2.1 s in the first fault. Three more faults as the disk stalled, which then kept the load behind for a minute with no fault, and so ended the run |
| and the rest, but for a site's votes | 39 | a cut that moved, for 11.6 s; hot rows for 2.0 and 2.6 s |
| all | 41 | none. But hot rows waited 1.8 s of their 2, and nothing was changed for the two waits above |

[Later runs](../runs/checks.md) of 202 failed in 2 of 41 faults at fe7761b, and in 1 of 42 at 2e09a3e, where the load waited for 2.04 s.
A pause of 2.3 s under `empty-disk` with two nodes a site, seen before these fixes, did not recur in eight trials. Its cause is not known.

**Cause.** There is no single one. Mended are [a backlog under `spread`](spread-backlog-grows-in-a-fault.md), [borrowed
scans](borrowed-scan-takes-seconds.md), [readiness in a pause](pause-makes-every-node-unready.md), [reservations that had
ended](writer-waits-for-a-reservation-that-has-ended.md), [a site's votes](site-lost-node-by-node-loses-its-vote.md), [a cut that
moves](cut-that-moves-pauses-too-long.md), [a slow link](one-slow-link-pauses-spread.md) and [a chain of
locks](write-waits-behind-chain-of-locks.md). What is left is a sum. In both of those waits, one transaction met a conflict, a hand-off that
was no fail-over, and another client's reservation, and in the longer one the fail-over as well. Under `spread` each of those takes half a
second or more. A reservation cannot be broken, since its client is promised its turn. A later run of 202 failed twice in 41 faults: for 2.4
s, in which one request met a gathering of a table and then a fail-over, and for 2.5 s, behind [a lease that nobody
needed](slow-lease-goes-to-another-transaction.md). That is mended, and so is [a second lease after a
hand-off](hand-off-renews-an-idle-lease.md). But a true retry of a slow client may keep a row for 4 s with no fault at all, under either
placement, and the check counts that if a fault is in force. At 30,000 commits a second, the return of a node after a power loss once
[paused the others for 3.5 s](../runs/faults.md), which has not been looked into.

**Fix.** `TestPausesKeepTheirLimits` holds real processes to the limits in four faults under `auto`. In two under `spread` it reports a long
pause as this bug, and so do the two tests above, which share their cores. Two more ways were weighed, and not taken. Of the 70 hand-offs in
one run of 202, six gathered a table. Each table is gathered once, and only when queues have formed in it, so to gather them together would
mean to guess, or to leave a hot table scattered for longer. And the 0.3 s for gateways to reassert their locks could lose 0.1 s at most:
the news of an epoch and the answer take a round trip, and with less `NOWAIT` would be given rows that are locked. Neither would bring a
lease and a fail-over under 2 s together.

**Cost.** None.
