# `tidewater check --hostile` fails on the p99 of hot rows, under attacks that take the processors

- **Kind:** promise
- **State:** open
- **Test:** `TestLimitsHoldAgainstAHostileClient` in `internal/harness/check`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** With two nodes a site on ten cores (seed 1191798254), each of 35 attacks is judged alone, on about 850 requests for hot
rows, against a p99 of 0.3 s. In one whole run three failed: `long-calls` with 0.45 s, `catalog` with 0.37 s and `table-ids` with 0.32
s. The others had 0.19 to 0.28 s, and it was 0.23 s with no attack. Of all 33,130 such requests, 97 passed the limit. Two shorter runs of
the heavy attacks failed elsewhere: under `locks` with 0.31 s, and under `compiling` with 0.31 and 0.34 s. In one of those `compiling` also
took the p99 of uncontended requests to 0.32 s. The machine's other cores were very busy throughout. A later whole run, at 10fb1a8, failed
twice: on hot rows under `long-calls` with 0.36 s, and on uncontended requests under `table-ids` with 0.33 s. One at e44cd9a had 22
cores, and so more than three a node. It failed on hot rows under `grants` with 0.45 s, `catalog` with 0.40 s and `long-calls` with 0.31 s.
Under the first two, 46 of the 56 one-message requests that took over 0.3 s ran as the check dropped or built an index of their table.

A later run on 22 quiet cores (seed 676927633) failed although no p99 did: under `grants`, two nodes failed `/readyz` as slow for about a second. After the fix of that, [two did so under `large-commits`](../runs/last-check.md).
[A cause of that is mended](long-statements-keep-a-node-from-its-network.md), but the run has not been repeated on such cores. That attack alone, against three nodes on two busy cores, gave a p99 of 0.311 s before the fix and 0.244 s after it, in one run each.

**Cause.** From west a commit takes 0.115 s, so three round trips pass the limit. A request takes one more if it meets the reservation of an
interactive retry, which the contract promises, and one more if its table is changed, since its gateway must plan it anew. The check's
honest clients do both all the time, and a change leaves a crowd of retries. So the p99 is two round trips, and an attack that takes
processors from six nodes on ten cores can add the rest. What the slow requests of `catalog` and `table-ids` waited for has not been traced.

**Fix.** Requests were traced trip by trip, and [four kinds of wasted trip](kept-turn-stops-writers.md) are gone. Before that, 20 attacks
failed, and the p99 was 0.24 to 0.34 s with none. It is now as at 0f3ed47, where it was 0.23 to 0.25 s under seven light attacks and 0.295 s
under an eighth. The judge once [excused waits behind honest rivals](harm-hides-behind-a-stalled-rival.md), and harm could hide there, so it
stays as it is. More cores do not mend it. Left to try: to reserve no rows for the first retry after a
schema change, which would have spared about a quarter of the traced requests that met both, but spends one of the five promised tries. And
to have the adjudicator run a transaction again under a schema that has changed, which risks a wrong answer.

**Cost.** None.
