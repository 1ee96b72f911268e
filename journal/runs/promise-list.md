# The list of promises

This is all that the brief, [the contract](../../docs/guarantees.md) and these pages promise, each in its strongest wording. An outside checker, who wrote none of the code, keeps it.
An id never changes. A *Limit* is what a weaker text takes back. It is noted, and is no excuse, except in P4, which no system can keep, and P6, where the contract
defines the words. [The promises](../../docs/guarantees.md) is the project's own account of them.

- **Source:** *brief* is what the first user asked for. `I` is the contract, with its section, and a bare name is a page of docs/, both as they were at fa1dc259. The contract and *promises* have since become [one page](../../docs/guarantees.md).
- **Check:** `R` is a kind of violation in the outside checker's own fault tester, the *referee*, and `H` a further check of the referee's record. `B` is one of the checker's scripts or SQL cases,
  each of which aims at one bug. `C` is a line of `tidewater check`. The rest are the project's tests.
- **Verdict:** [those of 0.3.0](last-check-0.3.0.md#the-promises) stand apart. This is that of [the last runs of 0.2.0](last-check.md), and of [the referee's just before them](referee.md). *Held* says that none of them saw the promise broken, and no more. *Held in B* rests on single cases.
  *Not checked* leaves the promise to the project's own tests. *Broken* names the run that showed it, or a bug that is [known](../../README.md#known-issues).

## The brief's

| id | promise | source | check | verdict |
| --- | --- | --- | --- | --- |
| P1 | Applications read and write every row at any node of any site. | brief; I Connecting | R `no-recovery` `no-final-read` `too-little` | held |
| P2 | An acknowledged commit survives crashes, power loss and the loss of any one site. *Limit: not if a second site's disks go before the first is whole.* | brief; I promise 1; promises Safety | R `lost-write` `lost-increment` `too-fast`; C saved | held in the runs; **broken** by [two-spoiled-disks-lose-a-commit](../bugs/two-spoiled-disks-lose-a-commit.md) |
| P3 | A read sees every commit acknowledged, or freshly read, anywhere before it began. So does a decline or an error. | brief; I promise 2, Transactions | R `stale-read` `stale-answer` `*-realtime`; C fresh | held |
| P4 | A read sees no commit that was never acknowledged. *Limit: the contract allows one whose answer is late or lost.* | brief | R counts them, in the note `seen in doubt` | **broken** as worded, in each run with faults: [read-sees-unacknowledged-commit](../bugs/read-sees-unacknowledged-commit.md) |
| P5 | A read sees no commit that is undecided, aborted or not yet durable in two sites. | I promise 3 | R `aborted-read` `dirty-read` `vanished-read`; C clean | held |
| P6 | Of two concurrent writers of a row at most one commits, whatever the columns; their spans never overlap; no update is lost. *Limit: reruns and replays count as new transactions.* | brief; I promise 4, Additions | R `lost-update` `overlap` `span-overlap` `lost-increment` `lost-delete`; C no lost update | held |
| P7 | All sites show one order, with unique timestamps, that respects real time. | brief; I promise 5 | R `ts-order` `ts-duplicate` `changes-differ` `sites-differ`; C one order | held |
| P8 | A site that is cut off commits nothing, and serves no read as fresh. | brief; I promise 6 | R `cut-off-commit` `cut-off-read`; C cut off | held |
| P9 | A node whose clock exceeds the bound refuses or delays commits rather than misorder them. P2, P3 and P5 to P7 hold whatever the clocks do. | brief; I promise 6 | R all, under `clock*` `failover` `leap*` | held for the order; the refusal is **broken** by [no-clock-is-fenced-while-a-site-is-away](../bugs/no-clock-is-fenced-while-a-site-is-away.md), [clock-near-its-bound-is-not-fenced](../bugs/clock-near-its-bound-is-not-fenced.md) |
| P10 | Retries do not livelock, and favour no site for ever. *Limit: P69.* | brief | R `starved` `unfair` | held in the runs; **broken** by [transaction-without-a-lease-never-commits](../bugs/transaction-without-a-lease-never-commits.md), [claim-that-is-sent-back-starves](../bugs/claim-that-is-sent-back-starves.md) |

## Safety

| id | promise | source | check | verdict |
| --- | --- | --- | --- | --- |
| P11 | A transaction reads one snapshot, at `start_ts`, and its own writes. It is applied whole and once, or not at all. | I Transactions; promises Safety | R `internal` `snapshot-wrong` `torn-ledger` `garbage` `applied-twice`; C all or nothing | held |
| P12 | `SERIALIZABLE`, the default and what one message gets at `READ COMMITTED`, is strict. It checks predicates, each column used and a row's existence. Only `SKIP LOCKED` is excepted. | I Transactions, Additions; sql Supported | R `G0` `G1c` `G-single` `G2` `read-not-validated` `lost-delete`; C strict serializability | held |
| P13 | `REPEATABLE READ` is snapshot isolation, and checks rows read `FOR UPDATE`. | I Transactions | R `si-*`; C snapshot isolation | held |
| P13a | `READ COMMITTED` has a snapshot for each statement. Its writes wait for their rivals, and it loses no update. A lost lock gives 40001. | I READ COMMITTED; locks | R `lost-update` `needless-40001`; `TestReadCommittedSchedulesGoAsInPostgreSQL` | held |
| P14 | A later `FOR UPDATE` moves the snapshot only past commits that touched nothing written, locked or read. | I Additions; locks | R `overlap` `snapshot-wrong` `internal` | held |
| P15 | A replay commits only if all that the client saw comes out the same. It keeps `now()`, random values and sequences, and is off by default. | I Additions; applications Replay | R `snapshot-wrong` `span-overlap`; `TestReplayCommitsOnlyWhatTheClientSaw` | held |
| P16 | Only the last run of a transaction or a trigger has any effect. | applications; objects Triggers | R `garbage` `answer-wrong` `note-false` | held in the runs; **broken** by [signal-before-a-wait-stands](../bugs/signal-before-a-wait-stands.md) |
| P17 | Every error but 40003 means that nothing was committed. *Limit: a message's earlier transactions stay, and a `DO`'s or a `CALL`'s.* | I Errors; applications | R `failed-but-committed`; C errors commit nothing | held |
| P18 | A name commits at most once, and not after `false`. `outcome` is true and final at any site, for a day. | I own SQL | R `name-reused` `outcome-*`; C named transactions | held |
| P19 | `tidewater.changes` is fresh, and has whole commits with each row written; 72000 and never a gap if trimmed. *Limit: a `TRUNCATE` or a `DROP` is one `delete`; nothing of temporary tables.* | I own SQL; sql | R `changes-*`; `TestLimits` | held |
| P20 | `last_transaction` is true and local. Timestamps are near the time; a third of the clocks cannot drag them by 1 s. | I own SQL; promises Service | R `ts-mismatch` `ts-far`; C timestamps keep time | held in the runs; **broken** by [timestamps-stay-ahead](../bugs/timestamps-stay-ahead.md) |
| P21 | A read under `max_staleness` has a whole snapshot that recent, and crosses no wide-area link. *Limit: 80 ms more; not while a clock is out of bounds.* | I own SQL; promises Service | R `stale-read`; C bounded staleness | held in the runs; **broken** by [slow-clock-stretches-staleness](../bugs/slow-clock-stretches-staleness.md) |
| P22 | An old, empty, torn or corrupt disk gives no wrong answer. In doubt the cluster waits; if every copy of a log is lost it stops. | I The promises; runbook | R all, under `wipe*` `rollback*`; C all, under `*-disk*` `*-file` | held in the runs; **broken** by [two-spoiled-disks-lose-a-commit](../bugs/two-spoiled-disks-lose-a-commit.md) |

## Service

| id | promise | source | check | verdict |
| --- | --- | --- | --- | --- |
| P23 | No request waits for ever: a node that cannot make progress answers within 10 s. *Limit: slow links, large builds, a longer `lock_timeout`.* | I Errors; promises Service | R `hang`; C answers within 10 s | **broken** in R by calls and large commits in faults, and by [borrowed-rows-cost-a-round-trip-each](../bugs/borrowed-rows-cost-a-round-trip-each.md), [large-commit-that-stalls-is-answered-late](../bugs/large-commit-that-stalls-is-answered-late.md). A request that makes progress [can take longer](../bugs/answer-takes-over-10-s.md) |
| P24 | Only the listed errors occur. A node that no fault excuses gives no 57P03 or 40003, and drops no connection. | I Errors; promises Service | R `error-code`; C only the contract's errors | **broken** in R by 55P03 near faults, which was not traced, and by [claim-that-is-sent-back-starves](../bugs/claim-that-is-sent-back-starves.md) |
| P25 | A one-message transaction never gets 40001, and a reader none for a conflict. *Limit: `COPY` after a result; readers in a hand-off or short of history.* | I Transactions; README; neighbours | R `needless-40001`; C who gets 40001 | held in the runs; **broken** by [copy-query-gets-40001](../bugs/copy-query-gets-40001.md) |
| P26 | A retry on its connection wins within 5 attempts at any site, if each takes under 1 s, and the line is under a minute. Each later statement that locks can add one. *Limit: no fault.* | I Transactions, Additions | R `starved`; C place in line | held |
| P27 | `FOR UPDATE` is served oldest first, and gets 55P03 after `lock_timeout`, or 10 s. Clients that begin so get no 40001 but by a fault, however long they take. | I Additions; promises Service | R `turn-lost` `error-code`; C FOR UPDATE takes its turn | held for 40001; **broken** by [repeated-query-starts-its-timeouts-anew](../bugs/repeated-query-starts-its-timeouts-anew.md), [slow-and-large-lock-keeps-missing](../bugs/slow-and-large-lock-keeps-missing.md); the order of turns is not checked |
| P28 | `SKIP LOCKED` skips and `NOWAIT` refuses a locked row while its transaction is open, unless a fault loses the lock. Neither takes a free row for locked. | I Additions; locks | R `lock-ignored` `job-*`; B `skip-locked-hides-free-row` `nowait-finds-free-row-locked`; C NOWAIT and SKIP LOCKED | held |
| P29 | With all sites in touch and at most a third of the clocks wrong, a node within 40 ms is never fenced, and one over 130 ms off is within 2 s. | I The promises | R `not-fenced` `fenced-in-bound`; C fencing | held |
| P30 | With a site away, any one other node may stop or restart, at any moment, and commits go on, given three nodes a site. | I Additions | R `unavailable` | held |
| P31 | Where the cluster must wait for a site, `status` says for which and why. | I Additions | R `unexplained-wait` | held |
| P32 | Other nodes pause for at most 2 s for a fault of a node or for noise, and 3 s for a site or a link, also on a busy machine. | promises Service | R `long-pause`; C short pauses | **broken** in C, and by [pauses-exceed-their-limits](../bugs/pauses-exceed-their-limits.md) |
| P33 | Every node commits again within 60 s of a fault, with no operator. Each site and form of transaction makes progress. *Limit: an emptied node first copies its rows, at 8 to 64 MiB a second.* | promises Service | R `no-recovery`; C recovery, progress | **broken** by [small-council-needs-every-seat](../bugs/small-council-needs-every-seat.md), [two-nodes-stay-down-after-a-power-loss](../bugs/two-nodes-stay-down-after-a-power-loss.md), [store-is-copied-from-a-slow-site](../bugs/store-is-copied-from-a-slow-site.md) |
| P34 | Without a fault there is no fail-over and no fencing. *Limit: gathering under `spread`.* | promises Service | `tidewater simulate`: calm | held in the simulator; [busy hosts](../debt.md) can still move a role |
| P35 | Overload is refused at the door, with 53000 within 2 s; a retry after 40001 never is. | I Errors; promises Service; overload | C refused at the door | held in B; **broken** by [overload-reaches-bystanders](../bugs/overload-reaches-bystanders.md) |
| P36 | A transaction may write 10 million rows or 4 GiB (with several adjudicators, 100,000 rows or 32 MiB), and stay open for 5 minutes. | I SQL | `TestLimits`; R `error-code`, for 40 s | held for a million rows; the limits themselves are not checked |
| P37 | A commit waits for one round trip, also on a hot row. A slow site does not stop the others. | README; promises other tests | bench/; C short pauses | held for a slow site; the round trip is not checked |
| P38 | A cancel request, sent to any node, or `statement_timeout` stops a statement, with 57014. A late one spares the next statement. *Limit: one call of a function, up to 8 s.* | I SQL, Errors; sql Limits | `TestCancelNeedsTheKeyAndARunningStatement`, `TestLateCancelSparesTheNextStatement` | held in R; **broken** by [repeated-query-starts-its-timeouts-anew](../bugs/repeated-query-starts-its-timeouts-anew.md) |
| P39 | A scan conflicts only with rows that meet a simple `WHERE`, a read only with columns it used, a schema change only with writers that used it. | sql Supported | `TestOnly*`, `TestSchemaChangesAbortOnlyWhatReliesOnThem` | held in R; **broken** by [namesake-in-a-roles-schema-aborts-writers](../bugs/namesake-in-a-roles-schema-aborts-writers.md) |
| P40 | Ferrolink passes its audit, under any fault. | promises Service | R `background-audit`; C the load passes its audit | held |

## SQL objects

| id | promise | source | check | verdict |
| --- | --- | --- | --- | --- |
| P41 | Supported SQL gives PostgreSQL 15's rows, types, tags and SQLSTATEs, to stock drivers and tools. The rest is 0A000, and is named. *Limit: sql Differences.* | I preamble, SQL; sql | `.ci/postgres`, `.ci/clients` | **broken** by [small-differences-from-postgres](../bugs/small-differences-from-postgres.md); B has only single cases |
| P42 | Primary keys, unique indexes, `CHECK` and `NOT NULL` hold across sites. | I SQL; promises Safety | R `card-order` `constraint-ignored`; C unique index | held |
| P43 | Schema changes are transactional, run beside traffic, and show in the next statement anywhere. A failed build has no effect. | I SQL; sql; promises Safety | C schema changes; `TestFailedBuildLeavesNothing` | held in the runs; **broken** by [copy-fails-beside-a-migration](../bugs/copy-fails-beside-a-migration.md) |
| P44 | Foreign keys hold at both levels and across sites, unless disabled or `NOT VALID`. | objects | R `orphan`; C foreign keys | held |
| P45 | No fault makes a sequence repeat. A rollback undoes no `setval`, and `last_value` is never behind. | I Additions; objects Sequences | R `number-repeated`; B `setval-undone-repeats-numbers` `last-value-is-behind`; C sequences never repeat | held in the runs |
| P46 | A listener gets every notification committed after its `LISTEN`, once and in order, through any fail-over, while its connection lasts. | objects | R `note-*`; C notifications | held |
| P47 | Advisory locks exclude across sites, serve in order and detect deadlock. Once another has one, nothing of the old holder's commits, and the new one sees what it wrote, unless its snapshot is kept at `REPEATABLE READ`. | objects | R `lock-shared`; C advisory locks | held |
| P48 | Databases are apart; an unknown one gives 3D000. Temporary tables end with their connection. | I Additions; sql Differences | `TestDatabasesAreApart` | held in B |
| P49 | `pg_dump` goes in and out unchanged. | catalogs | `tools_test.go` | held in B |
| P72 | No option is ignored. A setting, storage parameter, collation or clause that bears on results, retention, logging or security works, or is refused. | I Additions; applications Settings | B `settings-are-ignored` `collate-c-is-forgotten` `idle-session-timeout-ignored`; `TestNoClauseIsIgnored` | held in B |

## Order, locks and names

| id | promise | source | check | verdict |
| --- | --- | --- | --- | --- |
| P64 | With `CACHE 1`, each value that a transaction keeps of a sequence is above all values of the transactions that committed before its snapshot, at any site, and above those of its locks' earlier holders. *Limit: under replay, the first snapshot.* | I Additions; objects Sequences | H order of sequences; B `running-balance-by-id`; C sequences and time are ordered | held |
| P65 | A one-message transaction pays no further round trip for that order, and a shared sequence causes no 40001. *Limit: under `spread`, or if it cannot be run beside the adjudicator.* | I Additions; objects Sequences | `TestRoundTripsOfTransactionsThatDraw`, `TestSharedSequenceIsNoConflict` | held, as far as R judges it |
| P66 | While clocks are within their bound, `clock_timestamp()` is later than any that a transaction in the snapshot saw. When wrong clocks are set right, `now()` follows. | I Additions; objects Sequences | B `now-stays-ahead`; C sequences and time are ordered; `TestClockOfACallThatIsRunAgainIsLater` | held |
| P67 | Rows read `FOR UPDATE` or `FOR SHARE` stay locked until the transaction ends, or goes back to an earlier savepoint. Whoever locks or writes them waits, in one message or not. A waiting write goes before locks that are not yet granted. Requests for other rows do not notice. *Limit: a schema change or `TRUNCATE` does not wait.* | I Additions; locks | H one holder; B `for-update-has-two-holders` `one-message-for-update-does-not-wait` `write-waits-behind-chain-of-locks`; C NOWAIT and SKIP LOCKED; `TestOtherRowsDoNotNoticeWaiters` | held |
| P68 | The locks of a node that is silent or cut off are released within a second, and their holders get 40001 at their next statement. A deadlock is 40001 at once, or 40P01 at `READ COMMITTED`. *Limit: what a holder does between two statements can overlap with the next holder.* | I Additions; locks | C NOWAIT and SKIP LOCKED; `TestLocksOfASilentNodeAreReleasedAndItsHolderIsTold`, `TestDeadlockBehindALongLineEndsAtOnce` | held |
| P69 | Readers stop no writers for long. A transaction that reads over 10,000 rows reserves those that it only reads for at most a second, which a writer sees as up to 1.4 s. If it cannot win so, it gets 54000, promptly in one message and otherwise at its fifth try, with a hint that names `REPEATABLE READ`. | I Additions; locks | B `report-stops-all-fares`; `TestLargeReaderThatIsSlowStopsNoWriter` | held |
| P70 | `CREATE TABLE AS` and the validation of a constraint succeed beside other writers, and no row gets past a new constraint. *Limit: those in sql.* | I Additions; sql | B `report-stops-all-fares`; `TestSchemaChangesSucceedBesideWritersAndHoldNoneUp`, `TestNoMomentLetsARowPastANewConstraint` | held |
| P71 | A name goes to real work: a ping, `SET`, `SHOW` and an empty transaction do not take `tidewater.next_name`. | I own SQL; applications | B `ping-takes-the-name`; `TestNameGoesToRealWork` | held |

## Ranges, bulk work, partitions and streams

| id | promise | source | check | verdict |
| --- | --- | --- | --- | --- |
| P77 | A one-message transaction gets the same answers whether it is attempted at its gateway or runs as a call, also if it scans. | architecture R12; sql Limits | R `phantom` `ride-cycle` `answer-wrong` | held |
| P78 | While the adjudicator decides on several threads, the order is one that a single thread could have written. Bounds move with no pause. | architecture R15; sizing | R the same, with a crowd that wakes the threads | held; the pause and the threads are not checked |
| P79 | A commit in pieces exists whole or not at all, for reads, indexes, calls, copies and the feed, through any fail-over. It undoes no other write. | architecture R14; promises other tests | R `torn-commit` `stale-read` `dirty-read` `lost-update` `copies-differ`; C `--large` | held |
| P80 | Partitions come and go beside writers. A row is in the partition of its key, and none enters one that has been detached. A short transaction that gives the whole key is not disturbed. | partitions; capacity Retention | R `partition-row` `partition-stale` `needless-40001` | held for range partitions; lists, `DEFAULT` and the last sentence are not checked |
| P81 | An index that is built or rebuilt beside writers has just the table's rows. | sql Supported | R `index-wrong` | held |
| P82 | Each transaction of a `DO` or `CALL` that commits counts once, and gets no 40001. What it has committed stays after an error, which is then never 53000 or 57P03. | applications Batches | `TestEachTransactionOfAProcedureCountsOnce` | held |
| P83 | Any node streams the commits of all sites, whole and in their one order. A reader that names its position gets each once. An LSN is a commit timestamp. *Limit: 55000, and never a gap, past the history.* | I own SQL; replication | R `stream-*` | held in the runs |
| P84 | A slot outlives any node and site, delays no commit, and is free 4 s after its node has failed. Its snapshot can be used at any node. The logs are kept for it. *Limit: a tenth of a disk, and 3 days.* | I own SQL; replication | R `stream-missed` `error-code` | held for outliving faults and for the snapshot; the 4 s and a slow reader are not checked |

## Caches, turns and reports

| id | promise | source | check | verdict |
| --- | --- | --- | --- | --- |
| P87 | The adjudicator's table of rows and its filters are exact, whether cold, full or inherited. | architecture; capacity New keys | R `phantom` `answer-wrong` `card-order` `copies-differ` | held, also with 4 MiB for rows |
| P88 | An heir that is away for under a minute keeps its rows. Under a heavy load the adjudicator moves to a better site only once that is warm, or after ten minutes. | failures Who succeeds | the simulator's scripts | held in the scripts |
| P89 | Light transactions are run at once, and heavy ones take turns by role and class. | overload Light and heavy transactions | the adjudicator's tests | held, though nobody was refused |
| P90 | A report reads one snapshot and its own writes, also where the stores aggregate it or it spills. Statistics never change the plan of a function, a query that locks, or a write other than `REFRESH`. | reports | the simulator's seeds of SQL | held |
| P91 | A materialized view has all of its refresh's snapshot. Of two refreshes at a time, one is run again or gets 40001. Readers do not wait. | reports Materialized views | `.ci/postgres`; the simulator's scripts | held |

## Security

| id | promise | source | check | verdict |
| --- | --- | --- | --- | --- |
| P50 | No statement, transaction or connection, with or without a login, can end a node, stop commits, or take memory, disk or files without a stated bound. It gets 54000 or 53000; the others go on. *Limit: neighbours "What is not bounded".* | I Additions | C `--hostile`: one client cannot harm the rest | **broken** in C, and by [hot-rows-are-at-the-hostile-limit](../bugs/hot-rows-are-at-the-hostile-limit.md), [some-large-commits-cross-whole](../bugs/some-large-commits-cross-whole.md), [handshake-flood-from-own-address](../bugs/handshake-flood-from-own-address.md) |
| P51 | Each stated limit holds, and its error names it. | sql Limits; applications Limits; neighbours | C `--hostile`: stated limits hold | held in B |
| P52 | With a password, only SCRAM gets in; with certificates, only TLS. No query shows a verifier. Strangers get nothing from the peer and HTTP ports but health checks. | roles; runbook | `TestSecureLab`, `TestPasswordsAndTLS` | not checked |
| P53 | A role can do only what it was granted. The flaws in docs/operate/security.md do not apply. | roles; security | security.txt, `TestSetRoleGivesNoMoreThanMembership` | held in B; **broken** by [unasked-grant-reaches-anothers-names](../bugs/unasked-grant-reaches-anothers-names.md) |
| P54 | A revocation or a dropped role holds at every site, in open connections and transactions too. | roles | `TestRevocationsReachOpenTransactions` | held in B; **broken** by [cut-off-site-keeps-old-rights](../bugs/cut-off-site-keeps-old-rights.md) |

## Operations

| id | promise | source | check | verdict |
| --- | --- | --- | --- | --- |
| P55 | A backup is the whole database at one timestamp, and leaves no file if it fails. A restore checks first, appears all at once, and can be repeated. | backups | `TestBackupUnderLoadRestores` | held in B for whole backups; failures are not checked |
| P56 | A rolling restart or a change of members loses nothing. 57P01 means that nothing was committed. | runbook | R under `member` `roll`; `TestRollingRestart` | held; the meaning of 57P01 is not checked |
| P57 | A node or site that returns with its disk, an old one or none catches up by itself. A site repairs a lost node. | runbook A lost node | R `no-recovery` `lab-command`; C recovery | held for its answers; on overloaded cores, an emptied site was once **not healthy** within a minute |
| P58 | A corrupt block costs no connection. A full or failing disk does not cost the store, and compaction does not fill a disk. | runbook A bad disk | R under `full-disk`; B `failed-flush-freezes-node`; C under `corrupt-file` `full-disk`; `TestSmallDisksKeepRoomAndGiveItBack` | held for a full disk, and in B; **broken** by [rebuild-needs-room-for-a-second-copy](../bugs/rebuild-needs-room-for-a-second-copy.md) |
| P59 | An abandoned node's disks are refused for good. So is a peer or a folder of a format that the node lacks, with nothing changed. | runbook | B `abandoned-disk-comes-back`; `TestAnotherReleaseIsRefused`, `TestNodeBesideAnEarlierReleaseChangesNothing` | held in B |
| P60 | `status` says whether the cluster is healthy, and which failure it would survive. `/readyz` fails on a node that cannot serve. | runbook Deploy, Watch | R under `wipe-round`; `TestNodeIsNotReadyWhileItCannotCommit` | held for *healthy*, and in B for what it would survive; `/readyz` is not checked |
| P61 | Up to 2% of loss makes no commit wait. A link that is down is gone around; without UDP it uses TCP. | runbook A bad link | R `long-pause`; C short pauses | held, to the 2 s of P32 |
| P62 | A new certificate needs no restart. | runbook Renew | `TestClientsSeeANewCertificateAndNeverABadOne` | not checked |
| P63 | Each `lab` command exits 0 once it has taken effect. `demo` and `go test ./...` work on two cores. The README lists the three surprises. *Limit: the README promises two cores for `demo` alone.* | I Commands; README | R `lab-command`; by hand | held for `lab`; the rest is not checked |
| P73 | Settings that bear on a promise are the cluster's. While the nodes' files differ, all go by the safest value, and `status` names the difference. | runbook | B `name-age-differs`; `TestEverySharedSettingTakesItsSaferValue` | held in B |
| P74 | A release is installed one node at a time, and can be taken back until `upgrade finalize`. That is refused while a member is down or has the old release. *Limit: from formats 4 to 8, all nodes stop once.* | I Commands; runbook Upgrade; formats | R all, under `roll`; `TestRollingUpgradeAndTheWayBack`, `TestSeedsWithMixedReleases` | held, from 0.1.0 under load |
| P75 | Data folders of formats 4 to 8, and all earlier backups, open whole. The first start may lose power at any point. | runbook Upgrade; formats | `TestDataFoldersOpenWhole`, `TestBackupsRestoreWhole`, `TestUpgradeIsInterruptedAtEveryWrite` | held for the backups of 0.1.0; older data is not checked |
| P76 | SIGHUP, a closed terminal, and a log that is closed or not read neither end nor stall a node. | runbook | B `hang-up-kills-a-node`; `TestNodeOutlivesItsTerminalAndItsLog` | held in B |
| P85 | `verify` compares every copy as of one timestamp, and exits 1 unless all were compared and agree. An outvoted copy serves no more of those rows, and is rebuilt. | I Commands; monitoring; architecture R13 | R `copies-differ`; `TestOutvotedRowsAreNotServedEvenAfterARestart` | held: it raised no false alarm after faults. Rebuilding is not checked |
| P86 | A backup and the archive give any moment since, through fail-overs. A gap or a damaged file is named, and never restored. | I Commands; backups | `TestRestoreUndoesAMistakenDelete`, `TestFaultsOfAnArchiveAreNamed` | held for an archive of 0.1.0, and in B |

## Aims and figures, which are not promises

- The brief's scale: 60 million cards and 150,000 transactions a second, with no collapse on hot keys or from a queue that falls behind. The brief requires it, and it is [not held](../../README.md#measured).
- *Held* and *on target* (docs/internals/ferrolink.md), and every measured figure in the README and bench/.
- The table of docs/operate/failures.md (300 ms, 1 s), its aim for all clients at peak, and the recipe's 600 ms. All say that they are aims.
- Rates and times given with "about", such as how often a row or a lock changes hands.
