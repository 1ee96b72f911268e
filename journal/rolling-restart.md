# Restarting every node, with no failed request

## The problem

The aim is no failed request, and a pause under 500 ms. Sealing and deciding take two round trips to the nearest site, about 150 ms, and as first written the slowest
request took over a second. All figures are from a lab of nine nodes with the usual links, on a 32-core machine that others kept at a load
of 30 to 60. Each is one run. [The benchmarks](../bench/README.md#operations) have later ones.

## The choice: give up roles first, and reads last

Each node in turn got SIGTERM, was started again, and
had 1.5 s after its `/readyz` succeeded, under `peak` at 3,000 a second. Every node had a role when its turn
came. No request failed in any run. The slowest request at each site, in ms:

| change | commit | east | central | west |
| --- | --- | --- | --- | --- |
| as first written, two runs | before 72400a7 | 880, 673 | 865, 461 | 1087, 844 |
| a sealed leader sends its last entries unasked | not committed alone | 709 | 453 | 792 |
| stores fetch the cut nearby, and the node lingers | 72400a7 | 470 | 394 | 689 |
| the same, with 3,000 connections instead of 660 | 72400a7 | 463 | 394 | 695 |
| the node serves reads until its hand-off is over | 3ac7a9b | 337 | 255 | 395 |

Timing each step at each site showed three things on top of the two round trips.

- In 4 of 9 hand-offs the steward needed 290 ms. The seal had overtaken the leader's last entries, so the cut
  lay beyond every follower, and had to be copied to a second site first. Now the leader sends those entries
  again when it is sealed (`replica.part`), and all 9 take about 150.
- That alone gained little. A store that is refused by its own site's sealed log turns to a far one, which may
  be the node that is about to end. Now it comes home when it hears of the cut, and a holder that has yet to
  hear waits.
- A draining node turned reads away at once, so a request paid for wide-area reads of its
  rows, then for the hand-off, and then for the reads again. Now the node gives up its roles first and its
  reads afterwards.

`TestRollingRestart` has two nodes a site and no pause between them. Its slowest request at west took 374 and
465 ms in two runs at f3fd338, so the margin is not wide.

## At 30,000 a second: spread the void requests

`bench/run --during restarts` repeats this. West's requests cannot take under 380 ms: 55 to reach a sealed log, 205 until
the new epoch is known there, and 120 to commit. The rest was the 7,000 or so void requests, which all started over at the
same moment. We tried two changes, alternately with the code before, on 18 cores at a load of 12 to 27. No request
failed. The slowest, in ms:

| change | without | with |
| --- | --- | --- |
| a draining node's clients leave 300 ms before its roles, alone | 614, 565, 545 | 700, 551, 568 |
| void requests start over oldest first, twice as fast as they came (ca87c72) | 525, 600, 536 | 523, 500, 490 |
| the first on top of the second (39c1c9b) | 654, 528, 634 | 486, 548, 591 |

The noise is as large as the gains. We kept both, since the second won each pair, and the first then won two of three.
A wider margin needs a hand-off of one round trip instead of two.

## What we guessed wrong

That the generator was running out of connections. More of them changed nothing.
