# Runs of the simulator, and of planted bugs

[docs/testing.md](../../docs/testing.md) says what these are. [The seeds of SQL](../simulated-sql.md) have their figures with their design.

## Seeds

At a497e1a, seeds 1 to 100,000 were clean: 287 hours of simulated time and 6.5 million commits. That takes about 100 minutes of CPU.
At 7d865df one of them had failed, through [a mistake of the simulator's own](../simulator.md#what-we-guessed-wrong). Among the rare paths, and the seeds that reached them:

| path | seeds |
| --- | --- |
| a request was submitted again in a later epoch | 75,562 |
| the end of a sealed log was copied to a second site | 69,994 |
| a stale read was judged | 69,271 |
| an accepted commit was void | 65,144 |
| a transaction let go for an older one | 21,073 |
| an attempt was amended | 20,223 |
| a store was rebuilt because the logs were trimmed | 15,614 |
| a damaged store was rebuilt in place | 13,998 |
| reruns shared a window on a span | 9,802 |
| a contended table was gathered | 9,414 |
| a node was fenced for its clock | 8,737 |
| a client got 40003 | 4,895 |
| a rerun knew from a gap that a key was free | 4,705 |
| a rerun found a row in stock | 3,494 |
| a site repaired the loss of a node | 2,028 |
| a node was removed | 1,869 |
| an epoch ended because commits had stalled | 78 |

## Planted bugs

`test/planted` builds with `-overlay`, so no bug is in the source or the binary. These are the checks that
failed at 9eac2ad, with up to 600 seeds (it stops at about 20 failures), and at 5b90f7c for the lab: one node a
site, and 45 s of the faults named.

| bug | script | simulator | `tidewater check` |
| --- | --- | --- | --- |
| acknowledge on one log alone | `TestR7CutIsTheLeastEnd`, and R1's | 23 of 53 seeds: clean, once, saved, stores | `kill-node,cut-site`: saved, fresh, clean, one order and ten more |
| skip the sync | `TestAppendedEntriesSurvivePowerLoss`, and every script | 24 of 24: durable | `power-loss`: recovery, schema changes, only the contract's errors |
| cut at the greatest closed timestamp | `TestR7CutIsTheLeastEnd` | 21 of 79: clean, no lost update, once, stores | `kill-node,cut-site`: snapshot isolation, unique index, recovery and two more |
| answer a decline from a stale snapshot | `TestR1DeclineIsFresh`, written because no script caught it | 22 of 53: fresh | `none`: fresh, strict serializability, schema changes |
| let a hold time out | `TestR2OnlyTheCoordinatorReleasesAHold` | 14 of 600: clean, no lost update | `slow-link,cut-link`: no lost update, saved, one order and three more |
| let an old disk vote | `TestR8OldDiskDoesNotVouchForItsLog`, `…DoesNotVoteInACouncil` | 20 of 407: saved, or a panic | `old-disk-alone`: recovery |

For the second and the last, the lab saw a cluster that did not recover, rather than a wrong answer. Without a
planted bug, the same two commands found no violation.

The other rules of the design were taken out in the same way. Each was caught by its own script.

| rule taken out | failing seeds |
| --- | --- |
| R1: a rerun's reads are checked from its new start | 20 of 584 |
| R3, as it then was: a voter answers with what it knows to be committed | 2 of 600 |
| R4: the adjudicator trusts its memory | 11 of 600 |
| R5: a restarted process resumes its epoch | 22 of 38 |
| R6: a stream takes duplicates | 20 of 275 |
| R7: a new epoch stamps by the clock alone | 3 of 600 |
| R9: one adjudicator owns the schema's version | 20 of 167 |
| R10: a site never borrows; R11: a slow link fences, or time follows the wall clock | none: these cost service under a fault, which only the scripts and the lab judge |

Later mechanisms got a planted bug each, at 19ff23b. A batch stops at about 20 failures.

| bug | failing seeds |
| --- | --- |
| a filter misses a row that comes to match; or one that ceases to | 20 of 105; 20 of 232 |
| definitions go unchecked | 21 of 97 |
| a window is not kept up to date | 20 of 827 |
| a gathered table's spans go by bucket | 20 of 872 |
| a gap goes unchecked | 2 of 1,000 |

At 9e24036 all 33 bugs of `go run ./test/planted -lab` were planted again, and all were caught: 31 by a script, 21 by the simulator within
1,000 seeds, and by `tidewater check` all six that it is run on. The stale window and the unchecked gap have no script, and only one seed caught the gap.

Four were added at d62e344, with up to 1,000 seeds each.

| bug | script | failing seeds |
| --- | --- | --- |
| a snapshot's age is taken from the cluster's time alone | `TestLinkThatIsSlowOneWayDoesNotHideASnapshotsAge` | none; it was found by 4 of 8,000 |
| and that also by a node that has just started | `TestRestartedNodeDoesNotTrustItsSnapshotsAge` | 10 of 1,000 |
| the stock goes before a newer write | | 20 of 510 |
| the stock has the wrong rows | | 12 of 1,000 |

Checks by column and replays have six, which their scripts all catch. The simulator had up to 3,000 seeds for each.

| bug | failing seeds |
| --- | --- |
| only a row's newest write is asked what it changed | 20 of 655 |
| an attempt keeps only its last read's parts; or its last write's | 20 of 1,481; 21 of 967 |
| the stores pass every read of parts | 5 of 3,000 |
| a replay keeps its start | 21 of 288 |
| a replay under `REPEATABLE READ` is amended, though its reads are unchecked | 6 of 3,000 |

At f2bf615 no script and none of 1,200 seeds caught `cut-below-a-fragment`, in which a seal is not told of the whole entries after a log's damage.
The watermark tells it that entries are missing, which is mostly enough. Two scripts now lose a commit to that bug: `TestSealWaitsForAGapThatCanBeFilled`,
in which the commit's other disk is old, and `TestEntriesAfterDamageCountWhereTheWatermarkIsOld`.

Nor did they catch `snapshot-moves-and-keeps-old-rows`. It needs a transaction that uses part of a row, has its snapshot moved by `FOR UPDATE` past a write
to another part, and then uses that part too. No other rule covers this: `TestMovedSnapshotShowsTheColumnsThatWereNotUsed` now gets an old row from that bug, and loses an update.

The [aimed clients and faults](../../docs/promises.md#aimed-at-past-bugs) were tried on bugs whose fixes were taken out again, with
`go run ./test/planted -lab-only NAME`. Each was caught in one run of 45 s.

| bug | `tidewater check` |
| --- | --- |
| a scan that broke off counts as whole, also for other clients | `late-node,kill-node`: unique index, strict serializability, fresh, NOWAIT and SKIP LOCKED |
| what `SKIP LOCKED` has sorted goes unchecked | fresh |
| a query that is fetched in parts stops inside a function; or sees later writes | snapshot isolation |
| what such a query has read goes unchecked once it is closed | strict serializability |
| a name misses a transaction that has prepared a statement | named transactions |
| a schema change overwrites one that was made within it | schema changes, fresh, one order |
| a damaged store gives up its rows | `corrupt-stores`: recovery |
| a bad byte ends its log | `corrupt-logs`: recovery |
| a candidate never waits for slow votes | `slow-disks-stay`: recovery, answers within 10 s |
| a site loses its votes beside a full one | `full-disks-stay`: recovery |

They were also run against 0f3ed47, which has all those bugs. The clients saw eight promises broken there in 40 s, among them *saved*. `corrupt-logs` saw
acknowledged commits vanish, the other three faults above saw no recovery, and `heal-then-site` too long a pause. `node-stays-down` found nothing in six tries.

## Crossed runs

The simulator and `tidewater check` both passed 0.1.0, which could lose acknowledged commits. So every third seed now crosses all features with an adjudicator's absence,
and the check has the fault `adjudicator-away`. These are the first seeds that failed when those were added, with `test/planted -only simulator` and `-only lab`.

| bug | simulator | `tidewater check` |
| --- | --- | --- |
| a fetched row outlives a cut | 5: invariants | not run |
| the same, with the table's assertions taken out | 54: rows | saved |
| a void large commit outlives a cut | 60: invariants | not run |
| a void record stays beside a new one | 3: invariants | not run |
| `FOR KEY SHARE` drops the columns that it read | 18: clean | no lost update |
| the table of rows misses a link | not run | saved |
| R3: the adjudicator answers with its frontier | 84: exclusion | not run |

Seed 3867 also found a real one: a one-message `UPDATE`, followed by `FOR UPDATE` of that row, went past a holder of `FOR KEY SHARE`.

What we guessed wrong:

- R3's bug was first hunted with stale reads, behind two stalled stores. That found nothing, since a stale read has a second guard in the cluster's clock. Only a lock's lease rests on that answer alone.
- The check's first form missed the fetched row in two runs. Its readers of cold rows were still waiting for earlier calls, or began before the fault. They are now idle until it has struck.
- Two tests had stopped reaching their rule, because of later fixes: that of a stale read that goes by the clock alone, and that of a swap under unlike filters. Each has a new test.
- A restart that does without the council's member with three votes was planted too, and `TestEightNodesWaitForTheLastOfASite` passed. Probably the seal still waits for that node. It is not in the list.

Three more were caught by none of the first 226 seeds, and rest on their own tests: `answer-outlives-a-doubt`, `copy-as-of-a-link-has-its-pieces` and `any-member-casts-the-spare-votes`.

## A lead in the repair of stores

Of 1,000 seeds of SQL on a tree between 0d982201 and 61b9a9a3, one failed, on progress: all three sites' stores were found damaged within 0.3 s, and east still lacked rows 30 s after the faults had ended.
We did not find why its copying stalled. That seed takes another course now.
