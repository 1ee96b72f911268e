# When two sites must wait

## The problem

A node that has restarted cannot tell whether its disk is old. At 4d04225 that made 12 of 18 quick double faults wait for the third site, such as
west being cut off and one node restarting 2 s later. The only way out was to start empty nodes at the lost site's addresses.

## What removed most of it

With [three voters and seats a site](voters.md), one restart leaves two that never stopped. All 17 cases that we ran of those that do not restart a whole site while
another is away now go on. A lost site can then keep its votes for 30 s in place of 6, so a cut that moves from one site to another is outlasted too.

After a power loss everywhere, a member of the council takes its seat again once all others have testified. With nine seats, one machine that does not
come back would then stop everything, which is three times as likely as before. So it can do without one (db2673b): its own site and one more node are no majority, and whoever
testifies stops listening to the absent one. We forgot that it may come back before the recovery is done. It then made up a majority on paper
that could elect nobody (seed 53059), so members now say whom they ignore.

## What is left

If one site is away and all of another restarts, the acknowledged commits may be in just those two. No rule can tell a good disk from last week's copy.

| option | |
| --- | --- |
| trust a disk that looks whole | silently loses commits when a machine is put back from a snapshot |
| go on after a timeout | the same, later |
| **wait, say for what, and let an operator vouch** (85781eb) | `tidewater member abandon` |

## What we guessed wrong

That it is enough to refuse an abandoned node until it once shows an empty disk. A reader of the code got three old disks back in: an emptied node learned the old epoch
from its neighbour; a seat that could hear but not be heard learned the new one from the council; and a disk from before could be put back afterwards. Revisions now have a
*generation*, which abandoning raises, and which an abandoned node takes on only with a blank disk. That replaced the special cases.

The same reader saw that the warning said "nothing is lost" when two nodes at home and two at east were abandoned, although those four are a quorum.
