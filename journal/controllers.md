# The parts that adapt

Backlogs lasted because our own reactions to them fed each other. So we count each loop or detector that changes what a node does by what it has measured, on the commit path and in control.
Release 0.2.0 had 60. The aim was 30. **There are 52.** Sixteen have gone, and eight have come in their place. Mending starvation and the cold adjudicator's scans took a special case from the debt and a user from the budget, and no part as a whole.

The rule for all of them is that nothing may cost more because the cluster is behind. The last section has those that still break it.

| where | 0.2.0 | now | gone | new |
| --- | --- | --- | --- | --- |
| admission | 7 | 5 | the three states and their rate, the peers' share, the slow start, held refusals | the window, the ration |
| a gateway's choice of path | 7 | 7 | `roundWork`, one of two bars | trust in a simple template, the allowance |
| batching | 6 | 4 | `Busy`, the log's groups | |
| the adjudicator | 12 | 9 | three rooms, and their costs | the valve |
| log, store, links | 12 | 10 | merges' rests, the pace of comparing, and what starts a merge, which now goes by turns and samples | the budget |
| control | 16 | 17 | | the debt, and the wait for a standby's rows as a part of the heirs' ranks |

## Why each is needed

| part | without it |
| --- | --- |
| **admission:** [the window](window.md), with its gauges and patience | an overload queues at the adjudicator, where no class can pass another, and locks outlast their leases |
| arrears | the backlog of a stall is refused like an overload |
| blame and baselines | fares wait in the line of a surge of something else |
| the limit of a class's queue | an open loop on one row queues without end, on idle processors |
| the ration of refusals | between real machines, refusals take the time of commits: 3.5 were made for each |
| **paths:** placement's score, and that of reruns | a heavy transaction that nearly always conflicts is attempted twice |
| trust | every fare is attempted at its gateway, at 1.3 to 1.6 times the cost |
| the bar on a template that is sent back | its clients pay two round trips each time |
| the allowance | reads and heavy writes fill the one machine that does not grow |
| a connection's misses in the loop | it waits for a round in vain before each request |
| sending ahead | a fail-over takes one more round trip |
| **batching:** the loop's rounds, and the pacer's | a wake-up for each request under load, or a needless wait when idle |
| cores that run apart | one slow core holds up the others of its thread |
| the collector's pace | collections scan every connection's stack many times a second |
| **the adjudicator:** the valve | gateways send heavy calls to a table that lacks their rows |
| whether to use more threads, their ranges' bounds, and their spinning | one hot row is slower on eight threads than on one, and an idle node keeps its cores busy |
| slow classes, and routines' rests | one role's costly calls delay all others, or are run twice each |
| the loader's credit, and the heirs' samples | a huge table that is seldom read is loaded whole, and an heir never learns what is read |
| the filter's doubts | a filter that has filled costs memory, and spares no read |
| **log, store, links:** [the budget](background-work.md) | heirs' scans, merges, replay and copies take a serving node's headroom |
| late stores, rival feeds, spare lanes | row 1 of [the table](../docs/operate/failures.md): a lost store or voter is felt until pings give it up |
| the timeouts of replies, of feeds and of streams | a narrow link gets a second copy of what it is still carrying |
| the datagrams' rate, their parity, and precedence | a lost packet costs a round trip, and a copy takes half of a full link |
| **control:** pings, relays | nobody is ever given up, and a cut link counts as a lost node |
| two kinds of beats, with their timeouts | a lost adjudicator costs half a second more, or busy cores move it again and again |
| [the debt](debt.md), and its four findings: stalls, starvation, accusers, partners | a bad second moves every role. Each finding is the only one to see some fault: stops of 50 ms, a neighbour's busy loops, slow reads, and a site of two nodes |
| the disk's probe, and outpaced disks | a slow disk keeps its roles, or roles run round among disks that are all slow |
| congestion | the adjudicator stays behind links that are too narrow |
| the limit on a stall | a fault that nothing else sees stops commits for good |
| `Loaded`, and the heirs' ranks | the adjudicator goes home, or ends a roll, on a node without the rows |
| retreat | under `spread`, a fault's longer commits run every pool dry |
| the council's back-off | on slow disks, two members depose each other for ever |

## What the debt was to replace, and did not

The plan had it replace the four findings, outpaced disks, and three special cases. It replaced only their power to move a role at once, since it must be told of slowness by something.
We went through the special cases, and removed none. Each is the only thing that keeps a promise which a script checks.

| case | why it stays |
| --- | --- |
| a successor of a slow node must first have been well | if the role is what slows a machine, each holder runs up the debt in turn, and the role moves every 2 s |
| a successor is given 120 ms of silence for 2 s | one in five was taken for silent on real machines. Its first turns are now [much shorter](short-hand-off.md), so the 5 s became 2 |
| a standby that was away gets its place back | every voter at home now has the rows, so it gains little. But it is a published promise |

## What still costs more when the cluster is behind

- Any silence of 20 ms sends all pending requests to the standby. That was up to 47,000 copies a second, at no cost that we could measure.
- A stream that has no acknowledgement for 250 ms sends all its packets again. The receiver drops them unread.
- A second loss within 2 s of the first is noticed up to 60 ms later.
