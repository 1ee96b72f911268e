# Runs at 2195ade1

They had six crowded cores, at a load of 60 to 210, and a slow disk. [The last check](last-check.md) has later ones.

| seed | flags | faults | verdict |
| --- | --- | --- | --- |
| 910101 | `-faults none -duration 75s` | 0 | pass |
| 910102 | `-faults every -duration 8m` | 28 | **fail**: `error-code` 5, `hang` 2 |
| 910103 | `-faults aimed,all -duration 5m`, under `spread` | 18 | **fail**: `hang` 3 |
| 910104 | `-faults back -nodes-per-site 1 -duration 3m` | 11 | pass |
| 910105 | fifteen kinds of fault, `-duration 4m30s -load 300` | 13 | **fail**: `error-code` 5, `hang` 2; not healthy within a minute of `wipe-round` |
| 910106 | `-faults none -crowd 200 -later none -duration 45s` | 0 | pass |
| 910107 | `-faults none -nodes-per-site 1 -later bulk,order -huge 1000000 -duration 70s` | 0 | pass |
| 910108 | `-faults roles -later none -duration 2m` | 4 | pass |
| 910109 | `-faults wipe-round,power,pause,cut-link -later order,bulk -duration 80s` | 8 | pass |

Each `hang` is a `CALL` of four commits that took 11 to 15 s in a fault. Each `error-code` is a 55P03 for bulk or partition work in or after a fault, and was not traced.
Scripts broke P16, P24, P27, P64, P66, P92, P95, P98 and P99. Those bugs are mended, but for [a late `setval`](../bugs/late-setval-is-refused-or-dropped.md). P35 and P166 were not judged.

# Runs at 533e62bc, and after

The first two had eight cores nearly to themselves. The others had crowded ones. `-crowd`, `-quiet` and `-faults roles` now judge parts of P78, P88, P89, P155 and P166. P165 is not judged.

| seed | nodes | flags | verdict |
| --- | --- | --- | --- |
| 33101 | 3 | `-faults back -duration 150s` | pass |
| 33103 | 9 | the same | pass |
| 7101 | 3 | `-faults back,aimed -duration 5m` | **fail**: `overlap` 1, from [a wary retry](../bugs/wary-retry-moves-its-snapshot-between-locks.md); `error-code` 11, of which those shown were 55P03 at a slowed site |
| 7102 | 9 | `-faults roles -quiet -duration 150s` | **fail**: `role-withheld` 2; since mended |
| 7103 | 3 | `-faults none -crowd 200 -duration 40s` | pass |
| 7104 | 9 | `-faults all,full-disk -duration 150s`, under `spread` | pass |
| 7105 | 9 | `-faults more -duration 200s` | **fail**: `hang` 2, procedures of 12 and 15 s; not traced |
| 7107 | 9 | chaos, full disks and returns, 200 s | pass |
| 7108 | 3 | chaos and fail-overs under `spread`, 100 s | pass |
| 655105653 | | `-faults back`, amid the fixes | **fail**: `hang` 1, a procedure that succeeded after 11.8 s |
| 7101 | 3 | at 7c04232b, for 2 minutes | pass |
| 90117 | 3 | clock faults and `back` for 5 minutes, at 56ed24cf | pass |
| 44201, 44203 | 3, 9 | `-faults back`, at 2195ade1 | pass |

# Verdicts from the record, at bbaced99

*Held* says that no run below saw the promise broken, and no more. All runs had five cores, mostly shared with probes by hand, on a machine whose load reached 117.
So their verdicts on time are weak. All seeds were drawn afresh. U1 to U3 came before `plod`, `berth` and `mirror`, and had all other later loads.

| run | seed | nodes | flags | faults | verdict |
| --- | --- | --- | --- | --- | --- |
| U1 | 655105653 | 3 | `-faults back -duration 3m` | 10 | **fail**: `hang` 4 (N) |
| U2 | 295853024 | 9 | `-faults back -duration 3m` | 8 | **fail**: `hang` 2 (N) |
| U3 | 583683136 | 9 | `-faults every -duration 14m` | 20 | **fail**: `hang` 10 (N); `lab-command` 1 (O), which ended the run |
| V1 | 733192135 | 3 | `-site` of a lab with short links, `-clients 1 -later plod,berth,mirror -duration 40s` | 0 | **fail**: `locking-read-stale` 2 (P) |
| U4 | 798478109 | 9 | `-faults every -later mirror,plod,order,share,keyshare,stream,setval,guard -duration 12m` | 52 | pass |
| U5 | 180632346 | 3 | `-faults none -load 20000 -later plod,mirror,berth -duration 40s` | 0 | **fail**: `locking-read-stale` 11 (P). None of 1,175 refusals was late |
| U6 | 407481887 | 3 | `-faults aimed,all -lab '--placement spread' -later plod,mirror,order,guard,setval,skew,ballast -duration 2m` | 12 | pass |
| Y3 | 1144820957 | 3 | replayer: `-ops ops5.txt -schema schema5.sql -rare -clients 100 -d 70s -faults kill,pause,cutsite` | | no difference in 23,369 commits |

- **N.** The printed examples are large commits and procedures, which took 11 to 17 s beside a fault. In each of the three runs, one was a large upsert that then got 53000, as in D.
- **O.** In `wipe-round`, after eight minutes of large commits, the cluster was not healthy a minute after a site had been emptied. It was serving. The cause was not found.
- **P.** New, and it needs no fault: `SKIP LOCKED` in a subquery forgets a unique look-up whose row its reader rejects.

| verdict | promises | by |
| --- | --- | --- |
| **broken**, new | P3, P12 | P |
| **broken**, new, by scripts | P45, P99 | ids repeat if values that were claimed ahead meet a `setval`, or a `RESTART` above `last_value` meets a cached draw. A `setval` after another's `RESTART` sets nothing |
| **broken**, new, by scripts | P10, P35, P69, P100 | small writes starve behind large commits that take turns. An `UPDATE` that reads the clock never wins beside one-message `FOR SHARE` |
| **broken**, new, by scripts | P28, P66, P92 | a subquery locks a row by its key although its reader rejects it. `FOR KEY SHARE` keeps a time from before the last holder. A guard that `TRUNCATE`'s trigger locks misses that holder's writes |
| **broken** on overloaded cores, not confirmed | P23 | N |
| held | P96, P123 | V1 and U4 to U6, in the parts that [the README](../../test/referee/README.md) names |
| held, by hand | P126 | with `--history-age 3s`, slots gave every commit at each site up to 35 s, and were `lost`, with 55000, from 40 s. The room was not measured |
| held | the others that the rounds below judge, but P4 | as far as the loads go |
| not judged, though a record could | P78, P88, P89, P155, P165, P166 | they need rates, or quiet cores, that these runs lacked |

# Verdicts from the record, at ad52f2cd

*Held* says that no run below saw the promise broken, and no more. The known bugs' scripts were not run again, and stand.
All runs had six cores, some shared with probes by hand, on a machine whose load reached 107. So their verdicts on time are weak.
The promises from P92 on are [listed apart](further-promises.md).

## The runs

All seeds were drawn afresh. *Nine* is `skew,wait,cancel,tablelock,rule,version,report,name,setval`. *Trials* adds `guard,deadlock,quiet,rename`.
S1 and S2 used the referee as it was before the trials. Only T7 and T8 used it as it is now.

| run | seed | nodes | flags | faults | verdict |
| --- | --- | --- | --- | --- | --- |
| S1 | 310578856 | 9 | `-faults more,aimed -later share,order,partition,stream,ballast,batch -duration 5m` | 17 | pass |
| S2 | 575315955 | 3 | `-faults back,all -duration 4m` | 21 | **fail**: `keyshare-…`, `row-account`, `row-stale`, `stream-wrong`, `torn-commit` (H) |
| T1 | 115055200 | 3 | `-faults none -later` *nine* `-duration 45s` | 0 | **fail**: `conflict-missed` 49, `error-code` 7 (J) |
| T2 | 708499511 | 3 | `-faults aimed -later` *nine* `-duration 3m` | 14 | pass; an allowed wait of 14 s |
| T3 | 605708078 | 3 | `-faults all -lab '--placement spread' -later` *trials* `-duration 150s` | 17 | **fail**: `guard-blind` 23 (I); `hang` 4 (J) |
| T4 | 981672269 | 3 | `-faults none -later` *trials*`,order,ballast -huge 10000000 -duration 70s` | 0 | **fail**: `guard-blind` 34 (I); `hang` 6, `changes-…` 348, `snapshot-wrong` 1,282 (K); `held-up` 52, `writer-stopped` 2, `wait-wrong` 1, `deadlock-unseen` 1 (L) |
| T5 | 133401078 | 6 | `-faults more,leap,leap-live,adjudicator-naps -later` *trials* `-duration 4m` | 15 | **fail**: `guard-blind` 65 (I); `error-code` 2 (J); an allowed wait of 14 s |
| T6 | 133919992 | 9 | `-faults back,adjudicator,standby,adjudicator-apart,outage -later` *trials*`,order,stream -duration 3m` | 8 | **fail**: `guard-blind` 14 (I) |
| T7 | 868950331 | 3 | `-faults none -later order,ballast -huge 10000000 -duration 80s` | 0 | **fail**: `hang` 6 (K); `error-code` 1 (M) |
| T8 | 525389113 | 3 | `-faults aimed,all -load 200 -later` *trials* less `guard`, `-duration 90s` | 10 | pass. Ferrolink missed its goals for latency |
| Y1 | 35832974 | 12 | replayer, lab `--second-copies nowhere`: `-ops ops5.txt -schema schema5.sql -rare -clients 100 -hot 40,300,3000 -d 100s -faults kill,wipe` | | no difference in 34,651 commits. Some large calls had no answer for 20 to 24 s |
| Y2 | 1695013458 | 3 | as Y1, but lab `--row-memory-mib 2`: `-clients 300 -d 70s -faults kill,clock` | | no difference in 119,111 commits |

- **H.** The marks of the known `for-key-share-reads-are-not-checked` and `replaced-adjudicator-undoes-a-large-commit`.
- **I.** New: `guard-taken-nowait-by-a-call-is-forgotten`. It needs no fault. Each example printed has `NOWAIT`.
- **J.** Mistakes in the new loads, all mended. T1: a binary value was read as text, and a documented 54000 was provoked.
  T3: `LOCK TABLE` waited up to 12.4 s for a lost node's lock, as the documents allow; the load now sets `lock_timeout`. T5: a `DROP CONSTRAINT` that had failed was not repeated.
- **K.** The feed paces a large commit (docs/use/neighbours.md): a page with 10 million rows took 17 to 22 s in T7's printed examples.
  In T4 the readers gave up after 30 s and never got past it, so the order was incomplete. They now wait, and T7's order is right.
- **L.** Waits of 2 to 5 s during and after the huge commit. The logs also show three changes of epoch with no fault, the first for "links that are too narrow or too slow".
  They came as the load ended, so `needless-failover` did not see them. T7 had none. Cause not found: the cores were overloaded.
- **M.** A transaction with ballast, at the huge commit's node, took 12 s and got 40001. A writer of a row that it had locked got 55P03. Seen once.

## The promises

| verdict | promises | by |
| --- | --- | --- |
| **broken**, new | P92 | I |
| **broken**, new, by scripts | P3, P12; P67, P93, P94; P82 | `reads-of-a-failed-or-undone-alter-are-not-checked`; `for-update-after-many-reads-locks-nothing`, `one-message-for-update-passes-key-share`; `later-transactions-of-a-procedure-are-not-fresh`. No load has these requests |
| **broken**, known | P2, P3, P6, P11, P12, P14, P79, P87 | H |
| **broken** as worded, known | P4 | commits `seen in doubt` |
| **broken** on overloaded cores, not confirmed | P23, P34, P38, P68, P69, P100 | K, L, M, Y1. Only on time or fail-overs; but for P23, only beside the huge commit |
| held | P1, P5, P7, P8, P9, P10, P13, P15, P16, P17, P18, P19, P20, P21, P22, P24, P25, P26, P27, P28, P29, P30, P31, P32, P33, P37, P42, P44, P45, P46, P47, P56, P57, P58, P61, P64, P66, P80, P81, P83, P84, P85, P101, P102, P124, P146 | the older checks, as far as they go: see the round below |
| held | P40 | T8 |
| held | P39, P43, P60, P65, P70, P71, P90, P91, P95, P97, P98, P99, P103, P104, P117 | the trials, in the parts that [the README](../../test/referee/README.md) names |
| held | P36 | T4, T7: 10 million rows. Not 4 GiB, nor 5 minutes |
| held | P77 | Y1, Y2 |
| not judged, though a record could | P35, P78, P88, P89, P96, P123, P126, P155, P165, P166 | no load or no check aims at them, or the rate is too low |
| not judged | all others | they are about SQL's breadth, security, backups, upgrades and tools |

# Verdicts from the record, at 8a43593f

*Held* says that no run saw the promise broken, and no more.
Up to R12, as many as four labs shared eight cores, on a machine whose load reached 110. So their verdicts on time are weak. Those on data do not depend on that.

## The runs

Every run is here. All seeds were drawn afresh. *Most* is all later loads but `keyshare`. R1 and R2 came before `ballast`, `schema`, `batch` and the new slots were written.

| run | seed | nodes | faults | later loads | verdict |
| --- | --- | --- | --- | --- | --- |
| R0 | 976434114 | 9 | 46 of `every`, 9 min, Ferrolink at 500 | none: the referee as it was | pass |
| R1 | 796256782 | 3 | 4 of `back-slow,back-pause`, 70 s | the first six | **fail**: `row-account` 9, `row-stale` 9, `torn-commit` 4, `stream-wrong` 27 (A); `keyshare-…` 242 (B) |
| R2 | 767537826 | 3 | 15 of `back,adjudicator,adjudicator-naps,power-all`, 200 s | those but `keyshare` | **fail**: `row-account` 4, `row-stale` 4, `torn-commit` 22, `stream-wrong` 12 (A) |
| R3 | 156146469 | 3 | none, 60 s | most | pass |
| R4 | 857700462 | 3 | 17 of `aimed,back,all`, 240 s | most | pass |
| R5 | 562584399 | 9 | 17 of `every,back`, 240 s | most | **fail**: `row-account` 2, `row-stale` 2, `torn-commit` 5, `stream-wrong` 6 (A) |
| R6 | 434626833 | 9, 4 MiB for rows | 13 of `more`, wipes and rollbacks, 270 s | most | **fail**: `hang` 1 (D) |
| R7 | 138286959 | 3, `spread` | 19 of `aimed,all`, 200 s | most | **fail**: `long-pause` 1 (E) |
| R8 | 18479922 | 3 | 14 of `back,adjudicator-naps,loss-failover,chaos,power-again,leap`, 200 s | most, less `bulk` and `schema` | **fail**: `error-code` 1 (F) |
| R9 | 105924689 | 3, **a trial build** | 10 of `back-slow,back-pause,back-cut`, 180 s | most | pass. It counts for no verdict: see A |
| R10 | 909551295 | 9 | 26 aimed at single nodes and clocks, 230 s, Ferrolink at 300 | most | pass |
| R11 | 141989856 | 3 | 7 of `back-slow,back-pause,back-cut`, 2 min | `bulk` | **fail**: `row-account` 4, `row-stale` 6, `torn-commit` 24 (A) |
| R12 | 323641606 | 3 | none, 50 s | all | **fail**: `keyshare-…` 161 (B), and nothing else |
| R13 | 236552599 | 3 | as R11 | `bulk` | **fail**: `row-account` 7, `row-stale` 8, `torn-commit` 16 (A) |
| R14 | 274582745 | 9, `spread` | 38 of `aimed,all`, 7 min, on ten cores of its own | all | **fail**: `keyshare-…` 1,010 (B), and nothing else |
| R15 | 551231432 | 9 | 58 of `every,back`, 16 min, Ferrolink at 1,000, on sixteen cores of its own | all | **fail**: `keyshare-…` 2,238 (B); `no-recovery` 3 (G); two allowed waits of 14 s |

- **A.** The known `replaced-adjudicator-undoes-a-large-commit`. In each example printed, a row lacks one large commit that was acknowledged while the adjudicator was away. It came by a pause (R1), slow links (R2), and also by **a plain cut** (R5), which that script does not name.
  R9's build drops the table of rows where `leaveRows` would rewind it, and lost nothing in ten returns.
- **B.** The known `for-key-share-reads-are-not-checked`. It needs no fault. Two reads of one row in one transaction can also differ (`keyshare-internal`), and two overlapping writers of a row can both commit (`keyshare-overlap`). So it breaks P6 and P11 too. The same load `FOR SHARE` never failed.
- **C.** New, by a script that followed up D: `large-commit-that-sends-for-over-4-s-loses-every-retry`.
- **D.** A one-message upsert of 3,000 contended rows (1.2 MB) got 53000 after 13.9 s, at a spared site, while one node was away. The cores and the disk were overloaded. By hand, 18 MB over 30 Mbit/s got 53000 after 14.0 and 16.7 s. The known limit is 8 s.
- **E.** Under `spread`, a slow site paused another for 5.6 s, on overloaded cores. That is of the kind of the known `pauses-exceed-their-limits`.
- **F.** A mistake in a new check: an exported snapshot got 22023 after its node had been killed, as it should. With that mended, the same record passes.
- **G.** A site that was emptied after 14 minutes committed nothing for over 30 s. That is K99, and so needs no busy cores.

## The promises

These go by R0 to R12.

| verdict | promises | runs |
| --- | --- | --- |
| **broken** | P2 saved, P79 large commits, P87 exact table of rows | A: R1, R2, R5, R11 |
| **broken** | P3 fresh, P6 no lost update, P11 one snapshot | A, and B: R1, R12 |
| **broken** | P12 serializable, P14 moving snapshots | B; P12 also by A |
| **broken** as worded, and known | P4 | runs with faults note commits `seen in doubt` |
| **broken** | P10 no livelock, P96 slow retries win | C. The storms of small transactions held in all runs |
| **broken** once, on overloaded cores | P23 answers within 10 s; P35 53000 within 2 s, which no check times | D: R6 |
| **broken** once, on overloaded cores | P32 short pauses; P37, for a slow site | E: R7. Held in all runs under `auto` |
| held | P1, P5, P7, P13, P15 (but for the values that it keeps), P16 to P21, P24, P25, P28 (`SKIP LOCKED`, with a backlog), P33, P42, P44, P45 (no repeats), P46, P47 (one holder) | all |
| held | P8 cut off, P9 clocks, P29 fencing | R0, and in part R4, R5, R7 and R10 |
| held | P22 spoiled disks (old and empty), P30, P31, P57, P58 (a full disk), P61 | R0, and in part R5 and R6 |
| held | P56, P146 changes of members | R0, R6 |
| held in a calm | P26, P27 (no 40001; not the order) | R3, R12, and each calm start |
| held | P40 Ferrolink's audit | R0, R10 |
| held | P64 order of sequences; P66 and P92, under `FOR UPDATE` | R1 to R8, R10, R12. The known bug with a bare `UPDATE` is not in the load |
| held | P67, P93, P94: the four locks exclude, and two holders never both commit | the same |
| held | P80 partitions, by range, but for its last sentence | the same |
| held | P83 streams; P84, that a slot outlives faults; P124, where a stream begins | the same. `stream-wrong` fired only beside A, three times for each lost row: each slot sent the wrong value as it was stored |
| held | P84, a slot's snapshot at any node; P82 procedures | R3 to R8, R10, R12 |
| held | P81, P101, P102: an index that is rebuilt and a table that is rewritten keep every row, at 4,000 rows | R3 to R7, R10, R12 |
| held | P85, that `verify` raises no false alarm | R2 to R8, R10 to R12 |
| not judged, though a record could | P34, P36, P38, P39, P43, P60, P65, P68 to P71, P77, P78, P88 to P91, P95, P97 to P100, P103, P104, P117, P123, P126, P155, P165, P166 | no load or no check aims at them, or the rate is too low |
| not judged | all others | they are about SQL's breadth, security, backups, upgrades and tools |

## `hang`, and what the documents exempt

The check is unchanged: 10 s and one to spare, for every request. The contract (docs/interface.md:102-103) binds only "a node that cannot make progress", and "by default". Exempt are:

| request | where |
| --- | --- |
| a large scan or index; each further transaction of a query that has several; a wait for an advisory lock; many round trips over links that take seconds | docs/use/applications.md:56-57 |
| one to a stopped process; a large index; many MiB over a slow link; over links that take seconds, `COPY`, several transactions or `outcome` calls | docs/promises.md:78 |
| a wait for a lock under a longer `lock_timeout` | docs/use/sql.md:117; docs/use/locks.md:21; docs/promise-list.md:49 |

docs/known-issues.md:12, 13, 25 and 26 list more such cases as bugs, not as exemptions. None of these exempts a commit of 1.2 MB over good links by name, as in D, though "makes progress" can be read so.
The code goes further: `worked` in txn/deadline.go stops charging any statement for its work once that has reached 4.5 s.
