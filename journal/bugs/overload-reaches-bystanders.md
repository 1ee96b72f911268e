# Under overload, innocent transactions can wait for seconds, and the backlog can outlast the surge

- **Kind:** promise
- **State:** open
- **Test:** `TestNoFareWaitsLongBesideAnOverloadFromTheStart` in `internal/harness/sim`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** In four ways. The first two are mended, and the test shows the third.

- A surge just after a fail-over was not refused, for up to two minutes.
- As a surge begins, a fare can take just over the 300 ms that `TestASurgeIsRefusedForABusyAdjudicator` allows: 307 ms with one of five seeds.
- TPC-C on 10 warehouses, at 5,000 a second, [waited 11 s](../runs/tpc.md) and more. That is the time for which its clients retry refusals: at 9,000 a second, on ten
  cores, it had a p99 of 11.7 s, and under 0.3 s for payments if they did not retry. But `peak` beside it waited up to 0.9 s, and had 1,540 refusals in 15 s.
- `caps` was [not normal 30 s after a surge](../runs/overload.md).

**Cause.** Admission took any queue after a hand-off for a backlog, which drains fastest if nothing is refused. And it needs some time to find a culprit.
With 10 warehouses nearly every new order is run again by the adjudicator's one thread. A refusal of `caps` costs nearly as much as a commit, so it is held back, and clients queue up.

**Fix.** A class that surges beside steady ones now ends the state `recovering`, once it has sent more than the stall can have held back (`TestASurgeAfterAFailOverIsRefused`).
A fare beside a surge of seven times the capacity still takes 0.8 s there. [What else was tried](../admission.md) came before these were found, and `caps`
has not been run since.

The fare's 307 ms came when the slow start overshot, 2.7 s into the surge. Three gentler ones were tried in the simulator, with eight seeds:

| slow start | a fare's longest wait | commits of the surge | a surge that the cluster has room for |
| --- | --- | --- | --- |
| as it was | 225 to 309 ms | 11,300 to 12,000 | waits up to 1.0 s |
| grows half as fast | 180 to 216 ms | 7,800 to 9,000 | 751 are refused |
| grows to 1.4 times what finishes | 189 to 246 ms | 10,100 to 11,400 | waits up to 1.4 s, of the 1.5 s after which it is refused |
| is halved under pressure | 213 to 240 ms | 8,100 to 8,600 | waits up to 1.0 s |

None was kept. Each gains under 0.1 s, for a third of the throughput or for refusals with no overload, and none concerns an overload that was there from the start,
as TPC-C's is. [A bound on what is in flight](../fair-turns.md#the-slow-starts-overshoot) then ended the overshoot at no cost (`TestNoFareWaitsLongAsASurgeBegins`). Left to try: to refuse by the reruns that a class has cost.

A slow start for traffic that has only just begun was tried too: once the cheaper classes wait 80 ms beyond the floor, they count as steady, and the costliest queues at the gate.
The test's fare then takes 302 ms in place of 895. But over 4 s fares still took 0.9 to 1.4 s, in place of 1.7 to 2.4. And with syncs of 50 ms and no overload, it refused half of the costly class. It was not kept.

[The window](../window.md) has since replaced that controller and its slow start. The test's fare takes 1.15 s with it. Its two classes differ too little in their counted work to be told apart, and so stand in one line.
A line that favours the class with the fewest in flight gave 1.01 s, and was not kept. The wait is at the adjudicator: 600 ms of work is in flight when the gateway first hears of strain, 0.45 s after the start.
So only a window that starts small could pass this test, and [that held back a start at peak](../window.md#what-we-guessed-wrong).

**Cost.** None.
