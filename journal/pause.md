# Shortening the pause of a fail-over

## The problem

With nine logs, 2 of 10 lost nodes paused the others for over 2 s (`--placement spread --faults kill-node,cut-node
--trials 5 --hold 6s --seed 2`, beside 10,000 a second, f7fe43b). The nodes' logs showed where the time of [a hand-off](hand-off.md) went.

## The choice: trim each step, and overlap none that makes the cut durable

| step | took | change (f328a8b, e05fb8d) | then |
| --- | --- | --- | --- |
| noticing a silent node | 750 ms | 550 if no other node hears it either, since there is then no relay to wait for | 550 |
| sealing | about 400 | a lost leader's followers send each other their last entries unasked; the council is led from the best site | 113 to 170 |
| deciding, if the council's leader was the one lost | 310 | its second member stands as soon as the first is overdue | one round trip |
| starting a void request over, at a site that borrows rows | a round trip for each read | it reads them all in one go | one round trip |
| a second epoch, for a node that had come back | 600 | what can wait does so until the epoch is 1.5 s old | |

The changes were measured together: in 18 lost nodes the longest pause was 1.53 s, and in 12 lost sites 1.52 s (seed 21).
The wait for an old enough epoch was 3 s then, and became 1.5 s so that a contended table is gathered sooner. The 400 and the 600 are
estimates from the logs, and "one round trip" is what the change should leave; we did not time those steps apart.

Four more causes showed in longer runs.

| cause | seen | change | then |
| --- | --- | --- | --- |
| under `spread` a second hand-off often followed a fail-over by 1.7 s, to give its ranges back to a node that had come back from an earlier fault | one write that met that, a schema change and borrowed rows took 2.2 s (9a31090) | an epoch that ends in any case takes in every node that has been well for a second (072a07d). A retry after a schema change can be handed to the adjudicator, where it had borrowed its rows one at a time | |
| a site that turned slow gave its peers up one by one, and its member of the council sealed the log on account of the first. The seal arrived 2 s later | the other two paused for 2.6 s | a member acts only while most of the council is prompt (4c6d250) | |
| demoting a lost site paused a cluster that was still working off its backlog | without central, the backlog was gone after 18 s | it waits a second more for each 10,000 commits a second | 14 s |
| a transaction that a borrowing site had left to the adjudicator named no writes in advance, and so waited for every reserved predicate on its table | pauses of 1.76 and 1.97 s at 072a07d, after the loss of a node at west, which has no adjudicator | a rerun shows its values to those filters, as a first attempt does. It also no longer borrows rows before it is handed over a second time | below |

The last came late in a run, when the check's table had grown and its index was missing, so that some client nearly always had a predicate reserved. We killed west's nodes in turn beside
10,000 a second and the check's clients, with 20,000 more rows in that table, and traced slow requests. Writes to rows that nobody else wanted spent up to 2.1 s in the adjudicator.

| two labs side by side, 6 cores each | nodes killed in each | the longest uncontended write in each |
| --- | --- | --- |
| d58b5a0, with the second change alone | 8 | 2.36, 1.82 s |
| b5e31b4 | 9 | 1.20, 1.08 s |

The rows were run minutes apart on a shared machine, and the wait is rare, so they show less than `TestRerunDoesNotWaitForAPredicateThatItMisses` does.

## What we did not do

- **Overlap the seal with the council's decision**, which would save a planned hand-off 70 ms. A proposal could then
  name a cut that only one disk reaches, and if that disk were lost no later leader could either commit or drop it.
  [A cut that may be lowered](open-cut.md) later got round that.
- **Skip the copy to a second site**, which would leave the last commits with one.

## What we guessed wrong

- That the council's second member stood early. We had not timed the steps apart, and when we traced slow requests, deciding still took 310 ms whenever the
  council's leader was the one lost. Raft's first leader appends an empty entry at birth, which the second member took for a sign that the first was acting. So it never
  stood early, and it waited out 1.5 s if the loss came just after an epoch began. Once elected, it also spent a round trip probing logs that must match.
  In the simulator, from the leader's pause to the next epoch took 1.07 s in an old epoch and 1.83 s in a new one, and now takes 0.92 s in both
  (`TestLosingTheCouncilsLeaderCostsNoElection`).
- That sealing was slow at peak on real machines, where a silent leader's log took 0.94 s (6a6d986, measured before a rebase), because the followers' last
  entries, up to 4 MB, crawled over a connection that had been idle. So they send 256 KiB at most, and ask for the rest at once
  (fa238a5, ae71ceb). It still took 0.63 s, and the pause 2.107 s (51841bd), so that is at best part of the cause.
- That the pauses at west came from a schema change that kept its table reserved. A trace of 10 kills found no such reservation.
- That losing a site would be the hard case. Losing one node is slower: its neighbours borrow its rows from
  another site, one round trip for each step of a transaction. A transaction now borrows once, and is then
  handed to the adjudicator to finish (f56ad94).
- That handing over would also pay under `spread`, from the third borrowed step on (a5cbf7c). There each step of a rerun waits for holds as well
  as rows, and the borrowing site's p99 went from about 480 to 1,150 ms. We took it back.
