# An offered cut: the council agrees while the log's end travels

## The problem

At 099e3b7, losing the adjudicator cost 420 to 570 ms at 40,000 a second, and losing home over a second. A [hand-off](hand-off.md) took two round trips: the log's end went to a second
site, and only then could the council be asked. In a fail-over the first hid behind the 70 ms of silence, so [noticing sooner](noticing.md) gained nothing by itself.

## The options

| option | what it needs | |
| --- | --- | --- |
| a member stores a proposal only once its site has the log's end | a proposal can outlive the only copy of that end, and Raft can then neither commit it nor drop it. A member that recovers its seat copies the longest log, past that gate | not built |
| the council decides on an open cut, which a later hand-off may lower (ff22a13) | frontiers, drains and `abandon` all learn of a cut that is not final. It also shortens a planned move to about 180 ms | not built |
| the council is led from the second site, and home counts the votes | every revision starts far from home, and R8 must cover a second counter | not built |
| **the cut is offered, and the offer binds later proposers unless their seal proves it void** | one more input and one more output of the seal | built |

## How it works

The proposer appends the next epoch to the council's log as an *offer* as soon as it has a cut. A committed offer decides nothing. But every later leader has it, and seals again.
If that seal reaches the offered cut, the leader must propose the same revision. If it ends below, the offer is void. No seal ends below what is durable.
So once the offer is committed, its cut durable and two live sites have it, the proposer knows the outcome, and announces it. Otherwise it proposes as before, and has lost no time.

Nothing outside control knows of offers. Every revision that a node adopts still has a final cut that is in two sites.

Three smaller changes go with it.

- **A fresh read's answer is an empty commit**, which leaves home by the lanes. The question that a gateway puts every 50 ms with no reader is still answered by a message: those would add about 500 MB a day to an idle log.
- **While home can end the log alone, the other sites are not sealed for the first 150 ms.** They vote for the last entries, which makes the cut durable, and answers their own clients.
- **In a planned move the proposer warns the gateways**, which send their requests to the standby at once.

## What each step gains

The simulator, twelve nodes, five trials each: the longest wait in ms, as it would be at west's floor of 110. Each row adds to the one above.

| | the adjudicator is lost | the same, 8 s after a stall | it is drained | going home | home is lost |
| --- | --- | --- | --- | --- | --- |
| reads through the log | 257 to 264 | 536 to 538 | 257 to 263 | 294 to 298 | 775 to 839 |
| [noticing sooner](noticing.md) | 254 to 259 | 251 to 258 | 258 to 261 | 260 to 298 | 624 to 669 |
| the offer | 215 to 222 | 211 to 217 | 221 to 251 | 260 to 298 | 624 to 669 |
| gateways are warned | 213 to 223 | 215 to 236 | 198 to 230 | 288 to 296 | 622 to 674 |
| the third site is not sealed in a move either | | | | 260 to 266 | |

We did not measure the first row by itself. In the simulator a message that has left a machine arrives, so no answer is lost there.

Real processes on 32 cores, `tidewater drill --rate 40000 --cards 300000`, bf1a1fe6 and this change in turn. Successors were still cold, and the standby's timeout grew [twice as fast](noticing.md) as it does now.

| longest wait, ms | before, two runs | after, two runs | after, on a crowded host |
| --- | --- | --- | --- |
| the adjudicator is paused | 532, 411 | 377, 460 | 461 |
| it is killed | 466, 406 | 361, 374 | 473 |
| home is cut off | 1,044, 1,030 | 798, 813 | 961 |
| home returns, and the adjudicator goes back | 420, 397 | 343, 315 | 364 |
| a voter is paused | 185, 296 | 175, 173 | 252 |

A third run of the old program, on the crowded host, never became calm. **So the targets of 250, 700 and 300 are met in the simulator, and not under load.** There the loss of the adjudicator was noticed after 74 to 152 ms,
when its end was in two sites already, and no offer was made. The offer did serve for a lost home, where by the nodes' logs it saved 60 to 100 ms.

With today's timeout, nine nodes on four shared cores at 500 a second gave 302 and 292 ms for a lost adjudicator, 707 for a lost home and 275 for going home, once each.

## What it costs

- While an offer stands, the logs cannot be kept: a false alarm always ends the epoch.
- If the offered successor is lost too, its epoch must still begin, and a second hand-off follows. In the simulator, second faults within a fail-over cost up to 1.9 s.

## What we guessed wrong

- That going home waited for the council. It waited for west's last outcomes, which had reached west just after the request to seal. Warning the gateways gained nothing until that was mended.
- That the other sites should seal their own voters unasked when home is silent. The heir's election takes the same round trip as its question to the third site, so by the timeline that saves nothing, and one bad link would seal a site. We did not build it.
