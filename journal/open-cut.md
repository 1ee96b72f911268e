# An open cut: the council decides while the logs go on

## The problem

At 3febc3f every planned move of the adjudicators cost west just over 300 ms, although both ends were alive. The loss of the adjudicator's node cost
344 to 472. We logged each step at every node, in a lab of twelve at 15,000 a second. Times are from the fault, in ms.

| step | the node is paused | it is killed |
| --- | --- | --- |
| two voters miss its heartbeats, and seal | 58 | 47 |
| the log's end is known to be in a second site | 73 | 73 |
| the council has decided | 148 | 151 |
| the successor has taken in the log's tail and the requests | 158 | 162 |
| the first outcomes reach east, west, central | 197, 219, 233 | 201, 224, 236 |
| the longest write, the longest read | 298, 334 | 302, 339 |

That showed four things.

- **There were two round trips, and not one.** The cut had to be in a second site before it could be proposed. In a fail-over most of that hid behind the detection. A planned move paid all of it.
- **West cannot gain from a quicker council alone.** It finds the log silent at 75, and its requests reach the standby at 130.
- **The longest waits were reads**, whose answers had been lost with the machine. The log's entries leave by two other machines, and were not.
- **The successor began with 9 ms of work**, which grows with the load.

## The options

| option | a planned move stops commits for | what it needs |
| --- | --- | --- |
| a member accepts a proposal only once it has the log's end | 75 | a proposal can outlive the only copy of that end. Raft can then neither commit it nor drop it |
| that, and the successor's voters sync its entries before the decision | about 10, and a fail-over gains 70 at home | log files of an epoch that may never be decided, so a new name for them; and every member counts the council's votes, which R8 must cover |
| a new writer in the same log | about 0, in a fail-over too | the old writer's disk may differ from the others', so logs get terms and truncation. Gateways and adjudicators need a second kind of epoch |
| **the council decides on a cut that the logs have yet to reach** | about 10 | one rule, R12: such a cut may be lowered |

Only the last was built. The others were weighed on paper, against the trace.

## How it works

The seal names a timestamp a round trip ahead, and the voters go on up to it. The council decides meanwhile, and the old adjudicator works. The old log is then voted on
beside the new one until it is durable through the cut, as two logs of one epoch are. In a fail-over the cut is where the log stopped, and only the wait for a second site is saved.

Frontiers enter the new epoch only through the cut. So if the old log never gets there, nobody has seen anything of the new one. The next hand-off seals both,
lowers the cut, and records the epoch between as empty. The first frontier that does get there makes the cut final, and a revision records that.

Three smaller changes go with it.

| change | what it takes out |
| --- | --- |
| the proposer tells the gateways, which send their requests to both adjudicators | the 20 ms and the round trip in which they found the log silent |
| a read's answer is an empty commit in the log | half a round trip for the reads whose answers were lost. Also a message for each round, and the thread that sent those |
| the proposed successor reads the log while the council decides | half of its first work: 4 ms of 9 at 20,000 a second in a fail-over, and 2 in a planned move |

## Measured

The longest wait at the other nodes, at 20,000 a second: the trials that met their row, then the median and the most. [All are kept](../bench/faults.md#earlier-runs).

| | 3febc3f | 862f17a |
| --- | --- | --- |
| the adjudicator's node is lost | 0 of 15: 361, 472 | 18 of 18: 272, 294 |
| it restarts in a roll | 0 of 5: 304, 356 | 6 of 6: 180, 193 |
| the adjudicators go home | 0 of 15: 309, 508 | 12 of 12: 237, 276 |
| home is lost | 6 of 15: 938, 1,150 | 12 of 12: 864, 919 |

The second runs had 12 cores and a third of the cards, and other changes lie between. The last row owes little to this one: single trials just before and after it gave 890 and 908.
In a traced roll at 15,000, the only late requests were 25 ms' worth at west, whose gateways hear of the successor 40 ms too late.

[A later drill](../bench/faults.md), at 1d6ee02 on a less quiet machine, met the first row only 4 times of 30: 329, 438. So it has no room to spare.

## What it costs

- An adjudicator that dies in the 70 ms before its cut never closes its log. That is found out only after 0.7 s, and takes a second hand-off.
- Until the cut is final, about half a second, a node that has restarted does not move its frontier past it, and a node that is being drained waits.
- Each hand-off is followed by a revision, which the drill counts as a change of role.
- Requests cross the links twice for a round trip.
- The loss of home gains nothing. Its log cannot become durable, so its end is copied first, as before.

## What is left

A fail-over still stops commits for the detection and one round trip, about 130 ms. The second option would take 70 of that from central and 40 from east, and nothing from west.
West would gain only if it sent every request to the standby too, all the time.

## What we guessed wrong

- That the council's round was what kept a fail-over over 300 ms. It was the reads, and the wait for a second site.
- That a ping's frontier could show that a cut stands. A node whose control file is older than its store has a frontier from a later epoch. For the same reason it must not follow a
  log that may be void: `TestR12StorePastAnOpenCutDoesNotFollowTheVoidLog`. That was found by reading, and no seed has reached it.
- That a killed process is noticed at once, by its closed connections. It was noticed after 46 to 81 ms, like a paused one.

## What a second reader found

No lost or doubled commit, by reading or in runs that struck only during open cuts. But three things had been left as they were before.

- **An operator's `abandon` could be recorded by a revision that kept the cut open.** That word lapses with that revision, so the old log could then never be sealed, and the cluster
  stood still for good. Now it always ends an epoch whose cut is in doubt: `TestAbandonEndsAnOpenCut`.
- **`abandon` said that nothing would be lost** when the absent nodes were a quorum of the old log, and not of the new: `TestOperatorIsWarnedOfCommitsBelowAnOpenCut`.
- **The open cut of an empty epoch was never seen to stand**, since no frontier is ever in such an epoch. That cost a further hand-off and 1.2 s: `TestOpenCutOfAnEmptyEpochStands`.
