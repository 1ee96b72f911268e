# When has a slow node done enough harm to lose its roles?

**The problem.** Half a second of stalls made a node a straggler, and a straggler lost every role at once. Every machine has such a half second now and then.
When it is over the roles are still moving, and a new heir must scan. On nine equal machines the adjudicator [moved eight times in ten minutes](where-the-time-goes.md), with no fault.

**The rule.** Each finding of slowness (stalls, starvation, or two neighbours' late reads) adds the time for which it holds to one debt. Time without any pays half as much back.
A node is sluggish once it owes the price of a move, and until it has paid half of that. Only then do its roles move, and does its `/readyz` fail.

| load | price | why |
| --- | --- | --- |
| heavy | 1.5 s | a bad second runs up about 1.1 s, since a finding outlasts its cause. A lasting one is acted on after about 2 s, which leaves one of the three that row 3 allows |
| light | 1 s, and a node that keeps stalling owes it at once | as before: a move costs one round trip, and starts no scan that matters |
| under `spread`, when busy | 0.5 s, likewise | as before |

Starvation counts by its degree: nothing at five tenths of a second, and in full at ten. With a plain debt, the adjudicator of [nine busy machines](where-the-time-goes.md) still moved twice in ten minutes.
Every finding there was of five to eight tenths starved, with no stall, and the role made its next holder look the same.

**Options that lost.**
- *1.5 s for the adjudicator and 20 s for other roles,* which a trial had. It made no change of role in 80 s where there had been 15. But a slow voter may be the one to which another site's entries come first, and `TestRolesLeaveASlowMachine` wants it gone in 3 s. One price is also less to know.
- *A free first move,* which would have kept the old limit of a second. A first bad second cannot be told from the start of a lasting one, so that is the old rule again.

**Starved means that others have the processors.** The degree was not enough: the adjudicator [still moved four times](bugs/own-role-is-taken-for-starvation.md). It used 1.8 processors of 4 and waited for 1.5, while 0.9 were idle.
A node now counts what it uses and what is idle on its own processors, and is starved only if that is under half of them. A successor could have at most twice as much, and the role cannot change the verdict.
In a lab with a core for each node at home, a program at `nice -10` took 40% of the adjudicator's. The old rule moved the role as the clients logged in, and later found that node slow twice more. The new one moved nothing.
With such a program on all three cores, neither rule moved anything, since no neighbour was calm.

That was not enough either. On nine machines whose hosts took 2 to 50% in spells, there were still 121 revisions in ten minutes. Nearly all came while the cluster was idle or loading, and of a finding of just five tenths:
merges want a processor, and under a light load a starved node owed the price at once. So starvation now counts by its degree at any load, and not at all under 200 commits a second. And a neighbour that
has had a spell of it in the last six seconds is not calm, as with stalls. Stalls and late reads still count in a quiet cluster, and eight busy loops on a node's core cause both.
The next run on such machines had one revision in four minutes, for a voter whose host took 28%, and the adjudicator stayed.

**What it costs.** Under a heavy load a node that stays slow keeps its roles for about 2 s, and not for under 1. `TestStarvedOrStutteringNodeLosesItsRolesWithinASecond` demanded the second, which no rule can give that also lets a bad second pass.
Two tests replace it. One gives the roles 2.5 s to move, and also checks the clients' waits from the third second on, as the old one did not. The other wants a bad second to move nothing.

**What is left.** The findings themselves are still four, and slow disks have a judge of their own.
