# The simulator, and what it found

## The problem

The races in the protocol need three or four things to go wrong within
milliseconds. A lab makes a few faults a minute, and cannot repeat one. We wanted a hundred thousand runs
within a quarter of an hour, on the code that ships. [docs/internals/testing.md](../docs/internals/testing.md) says how it works.

## The choices

**Judge by replay, not by cycles.** `tidewater check` must not trust the database, so it searches for cycles.
The simulator sees what adjudicators log, so it takes their timestamps as a claim, checks that against real
time, and runs every program again in that order. That also covers scans, declines and reruns, with no theory
of anomalies to get wrong.

**Look for the bytes.** Each value bears a mark and its writer's id, and the disk notes the marks that it syncs.
So "in two sites" is checked at the moment of each answer, with no knowledge of the log's format and no need
for a power loss to follow. It catches a skipped sync in every run.

**Many short runs that differ in kind.** A run is about 10 s of simulated time, and switches most faults and
most kinds of step off. It costs 47 ms of CPU (39,033 seeds in 30 min 37 s of user time, at 5b90f7c). Timers may
be up to 40 ms late, which is legal and spares most empty log entries.

**Ask what a node must refuse.** A reader with a fixed `max_staleness` seldom asks just when a node misjudges its snapshot. Ours
look at the true age, and ask for a bound just under it. With them, the queue and the gateways' questions, 1,500 seeds took 84 to 94 s of user time, against 72 to 78 before.

## What it found

In the order found. Seeds are of the commit before the fix, and do not replay on a later one.

| seed | what went wrong | cost | fix |
| --- | --- | --- | --- |
| 300 | A log that only a follower had was copied from beyond its end, so it never reached a second site | the cluster stops | 700d7d9 |
| 898 | A bucket's copy went on across a rebuild, from a timestamp before the writes that were skipped | **wrong answers** | dc691ef |
| 602 | A restart reported entries that it read from the page cache | commits in one site | 9a7efb0 |
| 1736, 13378 | Waits under a second counted as progress; a read could outlast its deadline | answers after 12 s | d9a310f, 3ead974 |
| 1824, 7920 | A node that set its clock over a link that was slow one way stayed a second ahead | it does not serve for half an hour | 834df24, 9ff6f85 |
| 11672 | The next election was timed by a round trip of 15 s, measured across a cut | no fail-over for minutes | 10ca804 |
| 9565 | A power loss brought back one trimmed segment, and the restart ignored all after the gap | **lost commits** | 5f79cbd |
| 6038 | Two reruns took a key from an older transaction in turns, inside one call | the adjudicator loops, and fills the memory | 317beec |
| 36663 | The log was trimmed beyond what Raft knew to be committed | a panic | 92d011c |
| 1748 | As 6038, but over the hop to another decider, and with no fault at all | a key stands still for 8 s | 9b65c7e |
| 62934 | A node that had lost a copy of the second log served before the epoch had ended; then another site's disks went | **lost commits** | 663cbff |
| 68695 | A follower behind the trimmed part waited for an epoch that nothing asked for | its site never catches up | ce6b0ad |
| 29863 | A store that was the second site's only copy was discarded to be rebuilt; then the first site's disks went | **lost rows** | 5e1e9f6, 1c4146d |
| 1379 | A node served once its own share was back, while a neighbour still copied the rest of what it had lost | **lost rows** | 7a4248e |
| 6669, 7235 | Over slow links, a node took its snapshot for younger than it was | **reads beyond `max_staleness`** | 3f3e189 |

None was in the rules R1 to R11. They were in what the design takes for granted: trimming, repair, and the
moment at which a site may be called whole again.

## What we guessed wrong

- We expected faults to find everything. But under faults a livelock passes for one more pause, which a
  time-out ends. Seed 1748 showed only once some runs had no faults and a stricter check.
- The first batch to meet seed 6038 ran for ten minutes and took 19 GB, since nothing inside a run can see a
  core that never returns. A batch now names such a seed and stops.
- Three reports were the simulator's own mistakes: bytes that happened to survive a power loss did not count as
  synced, a node that announced an old epoch was taken to have a frontier in it, and a pause cut short the excuse
  of a stalled core. The first correction went too far: it counted such bytes at once, and torn records among them.
  Now only whole records count, once the file is synced again, which is the one thing that the disk knows of the log's format.
- A fourth was seed 95483 at 7d865df, in which the cluster had not recovered 30 s after the faults. Faults that strike at a hand-off had set off more hand-offs, until
  there had been 2,630 slow links, many at once. Their delays add up, so some links delivered nothing new for 330 s after the faults had "ended". We first let the limit run on until the links were
  clear (64c85ad), but a second reader showed that one link could then excuse the whole cluster for minutes. The limit stays at 30 s. Instead, if a link would be blocked for over 15 s,
  the late messages are delivered when the faults end.

## What is left

A store whose log's holders are away for over 20 s is rebuilt even from a single site, since otherwise it could wait
for ever. We first listed that as a way to lose data. It is not one within the promise: no log is trimmed while only one
site has its rows, so if that site is destroyed, the site that was away and the logs have everything between them
(`TestSiteIsDestroyedWhileAnotherIsRebuiltFromIt`). Data can be lost only if disks are destroyed in two sites before the first
is whole again. A node that serves does not vouch for a neighbour that is down; `tidewater status` says when a site is whole.
