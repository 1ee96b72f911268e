# When a slow disk costs a node its roles

## The problem

[Roles moved among disks that were all slow](bugs/roles-move-among-equally-slow-disks.md). Stalls were already judged against a node's neighbours, but disks by a fixed 60 ms.
We ran `TestRoughRunsByItselfOnALab` under the race detector on four cores, while the lab added 0 to 280 ms to the syncs of all six nodes alike.
Its one slow disk should cause one revision. In two runs, 9 of 22 and 8 of 19 revisions were for slow disks.

## The options

| option | why not |
| --- | --- |
| a higher threshold, or a longer wait | one slow disk must be left within a second, and some load always sits at the threshold. Not built |
| compare the times of syncs | a heartbeat has only the longest, which one outlier sets for seconds. Not built |
| compare for how long each disk has been slow | chosen. It needs no new message |

## The rule

Each node adds up, for each disk, the time in which it was slow or in doubt, and forgets that over 10 s. A slow disk is *outpaced* by one that is well now, if

- that one has had under a quarter as much trouble, or 5 s less, and so has a third of the cluster;
- or that one has had none for 5 s, and the slow one a second's worth;
- or commits have stood still for a second.

A disk that takes no writes is always outpaced. Roles leave a site only once none of its disks is well. Timeouts still go by the plain fact that a disk is slow.

The same two runs then had 1 of 9 and 0 of 7 revisions for slow disks.

## What we guessed wrong

That the moves were why requests failed. With syncs of 0.4 to 0.8 s, 29% of that test's requests succeeded before, and 50% after.
A commit then takes seconds, and 160 connections cannot carry 300 a second whoever has the roles.
