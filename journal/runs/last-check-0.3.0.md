# The check after the last fixes of 0.3.0

A tester who had written none of the code went through [the guarantees](../../docs/guarantees.md) and [the numbered list](promise-list.md), recorded clients under faults, and judged the records.
**No run showed a lost commit, a wrong answer, a wrong order or a failed audit.** Every long run of the referee failed, on waits.

All runs shared eight cores with each other and with builds, on a machine of 32 whose load was mostly 45 to 100. So their verdicts on time are weak. Those on data do not depend on that. Every run is here.

## The runs

| run | commit | seed | result |
| --- | --- | --- | --- |
| `referee -faults every,back -load 1000 -duration 16m` | fa1dc259 | 12340001 | **failed**: `error-code` 14, `hang` 2. It ended after 31 faults, since [an emptied site](#an-emptied-site) took 91 s to serve: `no-recovery` 3, and 44 trials that its 57P03 spoiled |
| 23 faults that this had left out, for 7 minutes | 9255ecbc, with the fix below | 12340002 | **failed** after 2 faults, in the same way, with 79 s. Beside a large commit just after that, `held-up` 70 and `deadlock-unseen` 2 |
| 20 of those, for 6 minutes | 06a5c7db | 12340003 | **failed**: `error-code` 4, `hang` 4, through 21 faults |
| `-faults wipe-round,power-wipe,wipe,lost-rolling,roles,back`, for 6 minutes | 16d56bb8 | 12340004 | **failed** in its 13th fault, `wipe-round`: the cluster served, but was [not healthy within a minute](#an-emptied-site). Nothing else failed |
| pauses, cuts and kills on three nodes, beside large commits, for 150 s | fa1dc259; 9255ecbc with a draft of the fix | 5 | **failed**: `error-code` 1; passed |
| `-faults wipe` for 70 s | fb7b1ce3; 54cd292a | 7 | each **failed**: `error-code` 1 |
| `-faults lost-rolling` for 45 s | 06a5c7db; 54cd292a | 12340002 | both passed |
| `-faults lost-rolling,wipe` for 150 s | 16d56bb8 | 12340002 | void: the tester deleted its record before it was judged |
| `tidewater check` | fb7b1ce3 | 12340011 | passed |
| `check --aimed` | fb7b1ce3 | 12340012 | passed |
| `check --shortcuts forced` | fb7b1ce3 | 12340013 | passed |
| `check --large` | fb7b1ce3 | 12340014 | passed |
| `check --load 50000 --no-feed --duration 90s`, on all cores | fb7b1ce3 | 12340050 | passed, through five faults. The audit passed on 5.8 million entries |
| the replayer: `-ops ops5.txt -schema schema5.sql -rare -clients 100 -d 70s -faults kill,pause,cutsite` | 06a5c7db | 12340021 | no difference in 42,129 commits |
| the replayer, with all shortcuts forced: `-clients 300 -d 45s -faults kill,pause,clock -ddl -named 10 -verify` | 06a5c7db | 12340022 | no difference in 64,000 commits |
| six nodes of 54cd292a under 1,500 requests a second: each upgraded, each taken back, each upgraded again, and finalized | 9255ecbc | | the audit passed, and all copies agreed. 1,093 requests got 57P01, and one site's p99 was 338 ms. A referee beside it did not start: a restart cut off its set-up |
| the same, with the referee's clients beside it | 91667698 | 721022854 | the referee and the audit passed, and all copies agreed |
| `test/upgrade`: the data and backups of all earlier releases | 06a5c7db | | passed |
| the 43 planted bugs that are new since 54cd292a | fa1dc259; two at ab70c088 | | all were caught, ten of them first by a seed |

### On the last code

The program is the same at ee1fc090 and ed333673. These runs lack what came later, from 7e435bae on.

| run | seed | result |
| --- | --- | --- |
| `referee -faults every,back -load 1000 -duration 4m` | 12340006 | **failed** on one `hang`: a `CALL` of four commits succeeded after 11.5 s. Nothing else, through 18 faults |
| the same on three nodes, for 14 minutes | 12340005 | **failed**: `error-code` 6, `hang` 17, `held-up` 30, `writer-stopped` 4, `refused-late` 1, and a pause of 2.4 s where 2 are allowed. Most of the printed examples lie in 40 s in which nodes found the machine's own disk slow. Large commits then got 53000 or 57P03 after up to 17.6 s. The run ended after 24 faults, since `member` tried to remove a site's only node, which is rightly refused |
| `check --shortcuts forced` | 12340015 | passed |
| `check --shortcuts forced --large --aimed --faults all,aimed` | 12340016 | passed |
| 12,450 seeds | | five failed: [see below](#seeds) |

No one run got through all of `every,back`. Between them, the runs made each of its faults.

## The promises

*Held* says that no run saw the promise broken, and no more.

| promise | verdict |
| --- | --- |
| saved; fresh; clean; no lost update; one order | held |
| a site that is cut off, or a node with a wrong clock, refuses rather than misorders | held |
| the brief's "no commits that were never acknowledged" | **broken** as worded, as in any system: the first run read 166 commits whose answers were lost |
| retries neither livelock nor favour a site | held, but for one `unfair` against the site that was being refilled |
| the isolation levels, replays, names, `max_staleness`, locks, constraints, sequences, notifications, schema changes, the feed and slots | held |
| every error but 40003 commits nothing; one message gets no 40001 | held |
| only the contract's errors | **broken**: [55P03 though no row is locked](../bugs/retry-over-a-slow-link-blames-a-lock.md) |
| an answer within 10 s | **broken** on a slow disk, where large commits got their errors after up to 17.6 s, as in [a known bug](../bugs/large-commit-that-stalls-is-answered-late.md). Requests that were making progress took up to 15 s. One read of a slot got 57P03 after 11.6 s, and was not traced |
| short pauses | held in the checks. The referee saw one of 2.4 s, on three nodes. Two faults were of the kinds in which two sites wait for the third |
| recovery within 60 s | held, but for an emptied site |
| upgrades, and the way back; old data and backups; all copies agree | held |
| one client cannot harm the rest; overload; privileges; restores | judged only by the scripts below |
| the brief's scale | not judged here: see [the machines](machines.md) |

## What the slow requests waited for

[The last release's runs](last-check.md) failed on 55P03 and on answers after 10 s, and nobody had traced those. A build that printed each step of every slow request, and of the wait queue, showed three causes.

| cause | how it showed | now |
| --- | --- | --- |
| A large retry reserved a counter that all calls add to | each commit of a `CALL` waited seconds for another such retry. Large retries then rested 4 to 5 s for the debt of those waits, and got 55P03 | [mended](../bugs/large-retry-reserves-a-hot-total.md) |
| Retries use up a statement's time | the referee changes a schema every second or two, which aborts all that is under way. Two or three such losses, or one over a link of 2 s, and the time ends during a wait for a turn | [open](../bugs/retry-over-a-slow-link-blames-a-lock.md) |
| Progress over a slow link | the pieces of a large commit took 4 to 5 s in each attempt. Each commit of a `CALL` has 10 s of its own | [allowed](../../docs/use/errors.md#timeouts). The referee is stricter than the manual, and was left so |

Over 150 s of the same faults, the first fix took the 90th percentile of a `CALL` from 1.9 to 1.1 s. The longest large commit that succeeded went from 9.0 to 3.6 s. That is one run each, on crowded cores.

## An emptied site

Twice, a site whose three disks had been emptied took 79 and 91 s to serve, while the other two went on. It was copying all the time, and said how far it had come. Both times builds and tests filled its cores.
Those runs were of fa1dc259 and 9255ecbc. In later ones an emptied site served after 4 to 12 s, also with four minutes of data.

**The cause is not established.** One change bears on it: a site that serves nobody now [gives way to late commits at any other site](../background-work.md), where 54cd292a let it copy at full speed.
Beside large commits its share was an eighth in nearly every sample. With the same fault at the same time, this release served after 12.1 s and 54cd292a after 6.8.

In `wipe-round`, as under 0.2.0, the emptied site served after 7 s, but the cluster was not healthy for a minute. By reading, it was fetching the history of changes, which goes at 50 MB a second at most. The lab had a gigabyte a node by then.

## The outside scripts of bugs

Of 218, 156 ran at fa1dc259 and 62 at 9255ecbc, and 211 passed at once. The eight that were open at 54cd292a all pass.

| script | why it failed |
| --- | --- |
| `eight-nodes-wait-for-the-ninth`, `copy-query-gets-40001`, `answer-takes-over-10-s` | these are known issues |
| `bad-byte-in-log-drops-later-commits` | it looks for the commit in a segment, and that is now in the redo file. With only that look-up changed, all 20 rows were there |
| `damaged-store-is-never-replaced-beside-large-commits` | the store was not replaced within its 100 s, on four cores that builds shared. At 9255ecbc, on eight, it took 76 s. On quieter cores it took 16 s at ee1fc090, and 15 s for 54cd292a |
| `readyz-passes-on-a-slow-disk` | `/readyz` gave 200. It does so by design while most nodes are slow, as they may have been on those cores. At 9255ecbc it gave 503 |
| `large-commit-stalls-cluster` | 60 readers of a large commit paused the others for 5 s, on four shared cores. At 06a5c7db, on eight, that was 0.9 s, and 0.7 s for 54cd292a |

## Seeds

Fresh seeds ran at idle priority throughout, on main as it changed. Of 58,100, 33,600 were of the usual mix, 5,600 of SQL, 8,400 with all shortcuts forced, 4,200 of both, 4,200 `--lasting` and 2,100 `--operator`.
By commit: 12,450 at fa1dc259, 10,700 at 9255ecbc, 6,300 at fb7b1ce3, 5,550 at 06a5c7db, 6,900 at 16d56bb8, 3,750 at 91667698, and 12,450 on the last code. **Twenty failed, and none on data or order.**
The last three rows have the five of the last code.

| seeds | check | cause |
| --- | --- | --- |
| 91001287 (SQL), 91003355, 91026339 (forced), 91068174 (SQL, forced); and the earlier 7103119 and 82000035 | progress: a site lacks rows | A damaged store is still being copied. Thousands of single pieces of one large commit are bad or outvoted, and the copy takes a round trip for every one to three. Only users' rows are fetched many ranges at a time. A seed's fragments can have 8 bytes, and a node's have 64 KiB. Left to run, three were whole after 53 to 231 s. 91003355 was still advancing at 30 s and not done at 250. 91026339 and 91068174 were matched only by their logs, in which each replaced store is found damaged again |
| 91003319 | the watchdog | It passes by itself, but its three large commits in tiny pieces take three minutes to simulate. That ended its batch of 800, which is not counted |
| 91018547 (forced), 91024435, 91051195, 91059695 | calm: 57P03 | All are under `spread`, on a few hot rows. In 91024435, [gatherings voided two attempts](../open-without-a-test.md#left-by-reviews-of-the-fixes), each of which took 1.2 to 2 s, and the third was ruled busy. 91051195 has gatherings too. The other two have none, and their steps were not traced |
| 91075555 | patience | The same, with no fault: gatherings and schema changes undid five attempts and more, each of which took about 2 s. It succeeded after 22 s |
| 91076122 (SQL, forced) | progress | A store was replaced twice, which took 27 of the 30 s |
| 91077008 (lasting) | patience | A statement got 40001 after 12.7 s, with every sync 1.1 s slower and then a site cut off. Its steps were not traced |
| 91025253 (SQL) | calm: nothing ends for 5 s | The schema's script [borrows one row at a time](../bugs/borrowed-rows-cost-a-round-trip-each.md) from another site |
| 91049381 (SQL) | patience | `CREATE INDEX` beside writers succeeded after 21 s. Where that time went was not found |
| 91062034 | invariants: "has taken votes back" | A false alarm, by reading. A node was dropped as a voter and named again 0.3 s later, while its cores were stalled. It forgot what the others had voted, as any node does that is dropped. Its own vote stood. The invariant allows for that only if it runs between the two revisions |
| the earlier 82002106 (forced) | patience | A commit in pieces succeeded after 10.6 s, over links of 1.85 s |
| 91094143, 91099076 | calm | Under `spread`, while tables were gathered: a 57P03 as above, and a 40001 for a transaction that had waited for its turn |
| 91093225, 91109280 (lasting) | patience | Errors came after 10.4 and 11.4 s, with every sync 0.75 s slower and then a site lost. Their steps were not traced |
| 91096151 | progress: a node does not serve | One node's file `control` was torn. It got a seat in the council 1 s after its restart, while another seat's disk was being emptied. Two of three seats then had no state, so **the emptied node waits for an operator**, and the logs say so. Others still committed |

A seed replays only on its own commit. The earlier 81002557, 82002881, 5149, 7500470, 7100892 and 7200844 pass at fa1dc259, so they could not be traced there.
