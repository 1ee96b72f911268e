# Leaving a site whose links are too narrow

## The problem

`tidewater check` capped the adjudicators' site at 1 Mbit/s (seed 928743048). Pings got through, so nothing had failed, and the other two sites waited 8 to 14 s, until the cap was lifted.
They had a good link between them all the while.

## What we tried

Each was run on a lab of nine at 500 to 1,500 a second, with `lab slow central --mbit 1`. The figure is the longest wait at a node that stayed in touch.

| signal | who keeps the verdict | result |
| --- | --- | --- |
| the transport says that both links of home are narrow, and this node's frontier lags | each node for itself | not run against a cap. In a drill, a node that had been cut off kept its false verdict for 30 s: it moved the adjudicators away, the others moved them back, every 3.5 s |
| the same, but no frontier anywhere is close (e2f11bb) | the epoch | 6.3 to 9.1 s. Often only one link was called narrow. When both were, the steward changed its mind with each ping that came or went, and once chose a successor in the same site |
| one narrow link is enough, and a seal that has begun goes through (666cbb0) | the epoch | 1.1 and 1.6 s under `auto`, but 6 and 11 s under `spread`, where any site may be the one. A steward inside the site blamed its neighbour |
| **both links of a site falter and the third does not**, by congestion, loss or missing pings (a5df5c7) | the epoch | 1.1 and 1.3 s under `auto`, and 1.7 under `spread` |

Members of the council in such a site leave the deciding to the others. The seal asks only the other sites' voters, since a cut above what is stuck at home would have to wait for it.
The site is avoided for 30 s at least, and until no link to it is congested. The epoch names one site at most: if the next home looks choked too, every link may be narrow, and moving on would only cost pauses.
At first that verdict was never given, and a reviewer's script showed two good sites waiting for ever: the first site had recovered, but its link to the narrow new home kept it named.
Now the next home is left at once if the named site's links were well for 2 s in between, and otherwise after 30 s, since nothing tells that case from one in which all are narrow.

## What we guessed wrong

That the transport knows when a link is narrow. Given five times what it carries, the link delivered so little that the senders had almost no acknowledgements to learn from. Two seconds in,
they reported no queue and under 1% loss. Missing pings showed it after half a second.

That missing pings from two nodes mean a bad link. A site that lost two of its three nodes was named, and avoided for 30 s. A node that its neighbours miss too no longer counts.

That any slow disk might be why commits fall behind. One such disk anywhere, though no commit waited for it, kept a narrow home from being left. Now only disks that a quorum needs count.

## Four wrong verdicts

Long checks at `0cffcf7` and soon after showed these. Each now has a test.

| what happened | the rule now |
| --- | --- |
| One machine was capped or delayed under `spread`, and its whole site was named | a link falters only if no one machine is in all of its faltering pairs |
| Central was paused while the link from east to west was still narrow. West was named, for a second pause of 3 to 5 s | the third link must be heard to work. One on which nobody is heard used to count as well |
| East failed over to central, which was still named. The adjudicator left it 50 ms later, for east. The pause was 11 s | a fail-over passes the named site |
| Home was silent for 350 ms, and was avoided for 30 s | a site that was left for its silence is avoided for 5 s, and until its links are well |

The named site also sealed a log in vain, since it heard too few of the council to know that it was not needed. It now stands back while any frontier moves.

For the first we tried a majority of the pairs. Pairs that send only pings are slow to notice, so the verdict took 1.5 s in place of 0.9.

**The pause has grown for a cap of a few Mbit/s.** At 12,000 a second, the longest wait at east and west:

| central capped at | `0cffcf7` | now |
| --- | --- | --- |
| 1 Mbit/s | 1.8 s | 1.3 s |
| 2 | 0.9 to 1.2 s | 1.1 and 1.8 s |
| 5 | 1.1 s | 1.8, 2.1 and 2.2 s |

Our reading is that [probes](narrow-links.md) used to flood the link, so that home fell silent and was left by the quicker rule. Now pings mostly get through. The verdict then takes
0.9 to 1.2 s, the seal and the council 0.3, and the first answers came 0.45 s after that, for a reason that we have not found.

## A member that stood back too far

Seeds 5035505 and 5146388, two in a million, left a restarted site without its vote for half a minute, while commits went on. A leader of the council had sent its last entry only
to the member at the named site, and then restarted. The third member needed that one's vote, and was refused for its shorter log. The one that could win stood back, since frontiers moved.
And the name could only be lifted by a revision. We first suspected the wait for new voters to take over, which had no part in it.

Now a member that stands back does stand for election if it has refused such a candidate, and the other sites' members with good disks are no majority. It proposes nothing and seals nothing.
The restarted member could have recovered its seat instead, but that does not help if it stays down.

## Sealing home first

The same change made a planned move cheaper. A steward at the new home used to seal all voters at once, its own first. That voided entries which were still on their way from the old home.
Now it seals home, and asks the others only afterwards, for their copies. An adjudicator that is being left for its slowness is not asked at all: its last entries raised the cut,
and the seal took 133 ms in place of 70.

## One link that is only slow

Under `spread`, a check that added 618 ms each way between east and central paused a request at west for 6.7 s (seed 1883624746). West's requests queued behind intents that had to
cross that link. Nodes went round a link only if it was cut or lossy. Now they also do if the third site saves 100 ms. The longest wait, on a lab at 500 a second:

| | `spread` | `auto` |
| --- | --- | --- |
| a detour, judged by the least round trip of the last 2 s | 13.5 s | 3.0 s |
| judged by the last two pings, and streams keep packets that have overtaken others | 7.9 s | 2.4 s |
| the relay must be in the third site | **1.6 s** | **1.2 s** |

We guessed twice that the detour came too late. It came in time, but through a neighbour, whose own figure for the slow link was still the old one.
