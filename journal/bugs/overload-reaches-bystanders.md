# Under overload, innocent transactions can wait for seconds, and the backlog can outlast the surge

- **Kind:** promise
- **State:** open
- **Test:** `TestNoFareWaitsLongAsASurgeBegins` in `internal/sim`

**How it showed.** In four ways. The first is mended, and the test shows the second.

- A surge just after a fail-over was not refused, for up to two minutes.
- As a surge begins, a fare can take just over the 300 ms that `TestASurgeIsRefusedForABusyAdjudicator` allows: 307 ms with one of five seeds.
- TPC-C on 10 warehouses, at 5,000 a second, [waited 11 s](../../bench/tpc.md) and more.
- `caps` was [not normal 30 s after a surge](../../bench/overload/README.md).

**Cause.** Admission took any queue after a hand-off for a backlog, which drains fastest if nothing is refused. And it needs some time to find a culprit.
With 10 warehouses nearly every new order is run again by the adjudicator's one thread. A refusal of `caps` costs nearly as much as a commit, so it is held back, and clients queue up.

**Fix.** A class that surges beside steady ones now ends the state `recovering`, once it has sent more than the stall can have held back (`TestASurgeAfterAFailOverIsRefused`).
A fare beside a surge of seven times the capacity still takes 0.8 s there. [What else was tried](../admission.md) came before these were found, and the two benchmarks
have not been run since. Left to try: to refuse by the reruns that a class has cost.

**Cost.** None.
