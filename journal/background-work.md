# One budget for background work

## The problem

Five kinds of work that no commit waits for had five paces, and none knew of the others.

| work | its pace | what it heeded |
| --- | --- | --- |
| copies | a share of 64 MiB a second | late frontiers in its site |
| replays | the square of another such share | the same, but only if a node of its site served |
| merges | an eighth or a third of a processor, for each of up to eight | the count of runs |
| comparing | a page each 100 ms, or each 2 s | refusals at any node |
| scans for the table of rows | 2 µs a row, or 16 | its own frontier, by a second measure of lateness |

So a node that returned could replay, copy, merge and scan at once, each at its own full speed. And a whole site that returned was not paced at all, since none of its nodes served. It reads its logs from the other
sites' voters. In drills the longest waits followed returns, and not the faults: 3 and 4.5 s, against 0.3 and 0.9.

## The options

| option | |
| --- | --- |
| one clock of debts, on which each piece of work books its time | not built. Sixteen chunks of a copy at the least share would put a replay off for four seconds, and a replay must outrun the log |
| a share of the processors that are idle | not built. A commit gets cheaper as batches grow, so busy processors do not mean a full node |
| **one share, by lateness, divided equally among the kinds that ask** | chosen: `base/budget` |

The budget grows by an eighth of one kind's full speed each quarter of a second, and halves when a frontier of the site is 30 ms later than usual. If no node of the site serves, any site's counts.
It never exceeds what those who ask could use. So work that begins on an idle node begins slowly, with no rule of its own for that. No kind gets less than an eighth.
An adjudicator's own scans [are outside it](misses.md#why-tables-filled-slowly), since they are what ends its lateness. Merges also go by the count of runs, which is their floor: see [merges](merges.md).

## What it costs

- A site that returns now replays at as little as four times the speed of the traffic while the others are late. A minute's absence can then take 20 s to make up.
- The signal is coarse. It is 30 ms, where the target leaves 40 for everything. So merges keep to half a processor even at the full share.
- Comparing takes about 1.7 µs a commit at peak. It always did, but short runs fell in its minute of rest.
- While a pass over many rows lasts, the node that leads the comparing always asks, so other work there begins at a half, and not at an eighth.

## What we guessed wrong

That the copy from the farthest site reached its rate. Its test passed by the phase of its one second: the true rate was 44 MB a second, of 67. A chunk's time on its way now counts toward its price.
