# Runs of `tidewater check` on earlier versions

This is history. [The later runs](checks.md) found more, and [the README](../../README.md#known-issues) says what is still open.

**At a497e1a all eight runs passed the check and Ferrolink's audit.** One was overloaded, and in A some of the load's requests failed.

Each lab had nine nodes and `--history-mib 512`. The load was `workload run --workload uniform --rate 10000
--connections 4500` on a million cards, with `check --dir DIR` beside it. The seeds have been the same since 9a31090. In A, B and C
three labs shared 32 cores; *machine* is its mean load average. For a part of that time the simulator ran beside them, at the lowest priority.
No run was repeated at the same commit, and none is left out.

| run at a497e1a | flags | placement, seed | load committed a second | its requests that failed | machine | faults | longest pause: node, site | outcome |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | `--duration 30m` | auto, 59802 | 9,974 | 0.28% | 63 | 120 | 1.19, 1.51 s | passed |
| | | spread, 55055 | 9,953 | 0.43% | 64 | 118 | 1.52, 1.39 s | passed |
| B | `--faults kill-node,cut-node,kill-site,cut-site --trials 10` | auto, 56124 | 9,998 | none | 60 | 40 | 1.26, 1.38 s | passed |
| | | spread, 8741 | 10,003 | none | 69 | 40 | 1.60, 1.60 s | passed |
| C | `--faults none --duration 5m` | auto, 41323 | 9,997 | none | 63 | 0 | | passed |
| | | spread, 76012 | 9,995 | none | 73 | 0 | | passed |
| D | as C with `--no-feed`; the lab on 6 cores, beside 6 processes that spin | auto, 11854 | 9,995 | none | 48 | 0 | | passed |
| | | spread, 20502 | 8,693 | **13%** | 48 | 0 | | passed, but overloaded |

The load repeats a request for up to 30 s before it counts as failed. In C and D the nodes' logs show no fail-over and no fencing. Under `spread`,
two hand-offs in C and three in D gathered a contended table, all in the first 10 s. In D the load and the spinning end with the check's
five minutes, so the final rows are not read under overload.

The pauses of B, in seconds and in order:

| fault | limit | auto | spread |
| --- | --- | --- | --- |
| `kill-node` | 2 | 0.83 0.70 0.36 0.58 0.55 0.72 0.41 0.53 0.68 0.69 | 1.01 1.37 0.54 0.97 0.86 1.10 0.99 0.97 0.59 1.37 |
| `cut-node` | 2 | 0.94 0.52 0.48 1.26 0.75 1.10 0.60 1.21 1.20 0.57 | 1.56 1.14 1.15 1.60 1.34 0.65 1.34 0.88 1.25 0.77 |
| `kill-site` | 3 | 0.62 0.47 0.47 0.56 1.09 0.43 0.61 0.58 0.74 0.62 | 1.24 0.83 0.80 1.11 1.10 1.17 1.08 0.91 1.10 0.82 |
| `cut-site` | 3 | 1.24 0.64 0.46 1.38 0.26 0.65 0.61 0.56 1.29 1.32 | 0.96 0.51 1.60 0.95 0.46 1.17 0.97 1.38 1.14 1.25 |

## What was known to fail at 0f3ed47

The runs above are of a version with one voter a site. These were open at 0f3ed47:

- **One audit failed**, [very likely by its own race](../bugs/audit-failed-once.md).
- **At 150,000 a second on twelve servers, the silence of one node at east overloads the cluster** until it is back, with waits of 7.6 s. Probably its site hands too much over to the adjudicator.
- **A one-message write of several hot rows** can wait 2 s behind a chain of retries, with no fault.
- With two nodes a site, emptying the adjudicator's disk once paused west for 2.3 s, and with `cut-moves` pauses of up to 3.3 s have been seen.
- **`--hostile` fails.** Commits of 100,000 rows, one after another, give other clients a p99 of 0.44 to 0.62 s on a quiet machine, and twice gave 5.4 s on a busy one.
  In each of three quiet runs, some other attack also gave requests on hot rows a p99 of 0.30 to 0.34 s.
- **Two checks of 8 minutes at e8dfd35 failed**, on a machine with twice as much work as cores, though on no promise of safety. Under `auto` (seed 1558463249) a node that was not excused
  ended a lock holder's connection. Under `spread` (seed 563972008) nine pauses were too long, and the worst was 10 s, under `heavy-loss`.
- **44 of 1,024,000 simulator seeds failed** at 16128fe, none on safety. In 20 an interactive transaction waits over 5 s with no fault (seed 1378540), and in 18 one gets 40001 although it
  had its turn (1329948). In three the cluster has not recovered 30 s after the faults (1422764, 1600860, 1958479); in the last two, five nodes copy their rows anew from the sixth.
  A panic and two split councils have since been mended.

Of the earlier version:

- **Six busy cores do not carry the load under `spread`** (D): 13% of its requests failed at a497e1a and at 64c85ad, 20% at 6cf8aa4, and 46% at 072a07d. So did most of the check's, with 53000.
  The check allows a prompt refusal, so it passed.
- **In A at a497e1a some of the load's requests failed**, as the table shows. Its p99 was 7 to 28 s by site, and at west under `spread` 1.5% failed. The check does not judge that.
- On separate machines at 150,000 a second, [one check failed](machines.md) on a pause of 2.107 s, at 51841bd.
- Seen outside the check, at an earlier commit, and not known to be mended: a large read at a site that had just missed 1 GB of writes took 24 s.

## Earlier runs

**At 64c85ad, A failed under `auto`**, and the other seven passed, with pauses of up to 1.48 s. A node that started with its clock 167 ms wrong committed for 0.87 s before
it was fenced, since it had [not yet compared any clock](../timestamps.md#when-one-clock-is-wrong-at-boot). No answer was wrong. a497e1a fixes it. The race is rare, so
the evidence for that is `TestNodeThatHasComparedNoClockDoesNotServe` more than the runs above. This page at 5d56d0e has the figures.

**At 6cf8aa4 all eight runs passed**, with pauses of up to 1.46 s. But in C under `auto`, with no fault, one of the load's last requests got no answer for 3 s, until its
client left, and the check did not see it. The node had [lost a wake-up](../wake-ups.md#a-wake-up-that-we-lost), which 7d865df fixes. This page at 64c85ad has the figures.

**At 072a07d, A failed under `spread`**, in two ways, and the other seven passed, with pauses of up to 1.97 s. 71f3969 then passed two runs of 12 minutes.
This page at 6cf8aa4 has their figures. Later runs of A have the same seeds, but a seed does not repeat the timing.

| failure | what was done |
| --- | --- |
| a read under a `max_staleness` of 1 s missed a commit that was 6.5 s old; its node had just restarted, while timestamps were 15 s ahead | 71f3969: a node serves no such read until it has caught up once. The simulator then found that a link which is slow one way could hide a snapshot's age too, which [3f3e189 fixes](../timestamps.md#dating-a-snapshot-without-the-time) |
| `CREATE INDEX` got its 57P03 after 10.9 s, with one site paused and a node killed at another | 273b04b: a young build gives up on a long stall. b3ffa9d does the same for the step that abandons a build |

**At 9a31090 four of the same eight runs failed.** This page at d0d420b has their figures, and at 9a31090 those of older runs.

| run | failure | what was done |
| --- | --- | --- |
| A, auto | a node that started with a wrong clock committed for a second before it was fenced | 0d1720f: it waits while clocks disagree. That left the gap that 64c85ad met |
| A, spread | `CREATE INDEX` took 10.8 and 12.7 s | 4bac3bf: a schema change waits less for clients that retry |
| B, spread | one pause of 2.200 s, which overlapped a second hand-off | 072a07d spares that hand-off |
| D, spread | the lab was overloaded and refused the check's `CREATE TABLE`, so nothing was judged | 674352c changed the check, not the database: it tries again for a minute, and still judges each refusal |

Before that:

- Nine runs from f56ad94 to 9c0589d all failed on promises about time, with pauses of up to 18 s. Two of their audits failed, and then
  passed on the same data. At 6f9d715 four runs passed.
- At 3fefd4c both runs of A failed: a node that met a corrupt block dropped its clients ([since mended](../damage.md)), a pause
  took 2.056 s, and a `CREATE INDEX` 11.3 s. D under `spread` was overloaded and failed. The other five passed.
- At 7051640 two mixes on 12 cores failed, on pauses of up to 3.9 s. One run failed on a late 53000, before 3b1e646, and one at 7a2b297
  on a wrong `start_ts` for stale reads, which 4831d1d mended. Mixes under `spread` passed at 4831d1d and 0d1d984.
