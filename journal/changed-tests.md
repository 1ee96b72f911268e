# Tests that were changed after they failed

**The problem.** Whoever changes a failing test has a reason to think it wrong. So a review that had written none of these changes read each, and asked
two things: did the old test forbid what the contract allows, and what passes now that should not?

Nearly every old test was wrong. But several changes excused more than was needed. Making those strict again showed no bug in the database.

## Up to 8a43593f

| test | change | was it wrong? | as strict? |
| --- | --- | --- | --- |
| the check's order of `clock_timestamp()` | d6777562, 36e2d22a | yes: when all clocks are set back, the time must follow | **yes**, for all that is promised. The fault must aim at all clocks, and one must be seen out of its bound |
| the check's pauses | a5dc0ab3, 5b8139bb | yes: a holder keeps its row for 2.5 s on purpose, and the limit is 2 s | it was not: a one-message `FOR UPDATE` had only its 10 s. **Restored**: it is timed from when its row is free |
| the simulator's *calm* | cd0c5219 | yes: a slow holder rightly keeps others waiting | it was not: its answers hid a standstill on other rows, until a time-out ended that. **Restored**: the old judge is back, and slow clients that lock stop pausing when the load ends |
| the log's invariant | 6035c60f | yes: a second copy within another run is no gap | **yes**: it asks whether any run has the entry before, and not only the neighbour |
| the ledger's audit | bbf19ec1 | yes: its length grew with the run, and counted as recovery | **yes** for sums and running balances, and it now checks places too. The index of postings is counted, and no longer probed for each payment |
| seeds with mixed releases | 7ad176c3 | yes: a clock a day from all others must be fenced | **yes**: no judge changed |
| the load's audit | fbaa0291, 0ffd4f8d | yes: a request in doubt has no last moment to commit | **yes** for each site's rows. **Not** for the freshness of the other sites' snapshots: see below |
| time limits under the race detector | ea220643, 40050099, 1ba7b5a1 | yes: they judged the detector's speed | **yes**: a hang still fails, and without the detector the minute stands and all three store tests run. The detector no longer sees the test of small disks |
| `TestRoomOpensAgainAlthoughFewCallsAreDear` | fe1385b5 | no | **yes**: it had already got its 3 µs back, beside the 5 |
| `TestSlowNodeLosesItsRolesWithinASecond` | 612bc961 | yes: a sync was slow from 60 ms before the test was written, and it had 50 | it was not, at 100 ms. **Restored**: it also has 61 |
| `TestSecondFaultAtEachStepOfAHandOff` | 612bc961 | yes: it asked a node that had not started | it was not: 8 s had become 18. **Restored**: 8 s in all |
| the mutants that may differ | 9c11a7d4, c3661f65, 9e04e1df | the mutants were new, so none that had agreed is excused by these commits | **in part**: see below. A listed mutant now fails if it gets an internal error |

## Since

| test | change | was it wrong? | as strict? |
| --- | --- | --- | --- |
| the simulator's balance | f59092b1 | yes: an open transaction keeps its memory | it was not: any open transaction, even one that never ends, turned the check off for its node. **Restored**: clients finish, and then nothing may be reserved |
| `testQueueByIndex` | f195c0fa | yes: `SKIP LOCKED` passes rows that the editor is waiting to write | **yes**: no job is taken twice and no edit is lost, and without the editor none is passed |
| the quick large reader | f195c0fa | the promise changed: such a reader now wins, so writers wait | it was not: their wait had no bound. **Restored**: a second and two round trips. The longest is 1.03 s |
| `TestPartitionIsLoadedWhileItsParentGetsAKey` | 6afaac37 | its wider form was never committed | it never had a change wait and then commit, as `pg_restore` needs. **It now has** |
| the sweeps' crashes | e9f3a920 | yes: its seed did not decide its load | **yes**: it has its 60 rounds back, and the same five sweeps |
| a wary retry's large result | c89bac4a | no, but a retry was then wary only after a lock, and now none is | the code that it tested still serves replay, where `TestLargeResultIsReadBesideAnOutdatedRow` tests it |
| the schema of a seed with tiny pieces | 0847ab69 | yes: no real node sends one tiny piece in a round trip | **yes**: only the installation is quicker |
| timestamps that are astray | 6da6a4f2 | its step went from 1 µs to `clock.Distinct`, 1.1 µs, with the code's | **yes**, and it now compares two nodes |
| `TestRoleNeitherLearnsNorForbidsAnothersName` | 47cb1725 | yes: its two roles had one login, which now owns its names | **yes**, between two logins |
| the judges of the weaker locks | 0847ab69 | no: the load had no such locks | **yes** for `FOR UPDATE` and `FOR SHARE`. The two new strengths exclude as in PostgreSQL, and `FOR KEY SHARE` forbids only a deletion |
| the judge of the change feed | 0847ab69 | yes: it left out the record of an emptied table, which the feed needs | **yes**: the lists must still be equal. It shares `InChangeFeed` with the code, and so would miss a mistake there |
| a `UNION` in `volatilelookups.txt` | 032cace9 | its form with a cast was never committed, and was not tried again | **no**: how often a `UNION` of unlike types calls a volatile function [may differ from PostgreSQL](bugs/lookups-share-volatile-values.md), and no test has that |
| the SQL judge, for a commit in doubt | e982e675 | yes: it took one transaction for another with the same effect | **stricter**: the name must match too |
| a mutant with a `FULL JOIN` | 2aa56a5b | the mutant was new | **yes**: PostgreSQL has no plan for it, and so no answer |

The other changes to tests from 533e62bc to b433b491 loosen no limit.

## A slow holder outlasted the recovery

At 533e62bc, seed 33013438 failed *progress*: one node's write got 55P03 twice, behind a client that paused for seconds between its statements. The load was wrong,
since it could rightly keep a lock for longer than the 30 s of recovery.

| option | outcome |
| --- | --- |
| more time while a slow client gets answers | not built. That is how *calm* came to miss a standstill |
| write a row that nobody locks | not built. A lock that outlives its holder would pass |
| after 15 s, slow clients that lock stop pausing | chosen. The limit and the rows are the same, and a slow client that locks nothing must still hold nobody up |

That seed draws another run by now, so `slowclients_test.go` tells its story. Two more scripts there show a standstill and reserved memory that the earlier judges passed.

**What we guessed wrong.** That all clients can be made to finish. Seed 283 sends 2 MiB in fragments of 12 bytes, which takes minutes even with the usual window. A node's balance is not judged while it does that.

## Slow pieces, and then a stall

With `--lasting`, seeds 33021841, 33025529 and 33025958 failed *patience* at c17c7120. Both sides were wrong. The simulator's one-message requests carried no age, as real ones do.
They now have one, and the first two are answered after 9.7 and 9.0 s. The third still fails, and a script shows that [pieces ignore the age](bugs/large-commit-that-stalls-is-answered-late.md).

## A loader's namesake

`TestPartitionIsLoadedWhileItsParentGetsAKey` had a change of a namesake wait for the loader, which it would have aborted. It [no longer does that](bugs/namesake-of-a-table-aborts-its-writers.md).
Every case now shows that such a change goes through and that the loader commits, and a change of the loader's own table has taken its place among those that wait.

## After 0.2.0

From 54cd292a to 1ba9a49e, most changes go with code that was deleted, or take the mark off a bug. Two promises are weaker, and their tests with them: those are **no** below.

| test | change | was it wrong? | as strict? |
| --- | --- | --- | --- |
| `TestStarvedOrStutteringNodeLosesItsRolesWithinASecond` | d6249d19 | no: [the rule changed](debt.md), so that a bad second moves nothing | **no**: 2.5 s in place of 1, and the stutter lasts twice as long. Ten of its twelve cases take 1.8 to 2.43 s, so the limit has no slack to give back. It newly judges the clients' waits. `TestSlowNodeLosesItsRolesWithinASecond` is unchanged |
| admission: throughput under overload, and a backlog after a stall or a burst | 8b35d58f | they went with the controller | **yes**: the same pauses and limits, now through the real gate and for two kinds of bottleneck |
| admission: the start of a surge | 8b35d58f | no | it had no successor. **Restored**, with its 7,500 a second, but judged by the second and on 6,000 connections |
| `TestFollowsTheCapacity` | 8b35d58f, 0a94fd69 | no | it was not: it had 25 s to settle in place of 7, and its 20,000 connections had become 6,000. **Restored**, both. It judges the core's queue, and not the clients' waits |
| admission: a pool that fits the window | 85464011 | no | **Restored**, with its refusals and its recovery. Where processors are the limit it fails, as [an open bug](bugs/lenient-window-keeps-a-queue.md) |
| admission: the end of an overload | 8b35d58f, 0a94fd69 | no | it was asked only after 1.1 times the capacity. **Restored**, now that [the ration](window.md) grows: 3 s after twice the capacity with refusals that cost nothing, as at first, and after four times at one core. A small pool is that open bug. Where a refusal takes a quarter of a commit's processors, which the old test did not try, it is asked after 1.2 times, and a culprit's own backlog is dropped |
| `TestAFewRetriersDoNotMakeAllClientsQueue`, and bystanders that must be refused | 0a94fd69, 85464011, fb76cd67 | no | they had smaller loads. **Restored**: 25,000 a second, and bystanders overloaded by 20% at one core and 10% of the processors, as before the ration. In the last case they are slow, which is that open bug |
| `TestWaryRetryReadsALargeResult`, and a retry's five tries | a87031c9 | yes: what it tried let two overlapping writers commit | **no**: each later statement that locks may cost a try, as the interface now says. A new test allows one for each and no more, and the large result is still read |
| `TestRefusedDiskAnswersNothing` | 9b1e1562 | yes: a node may rightly ask another peer first | **yes**: only the setting up is tried three times. It fails if the race never begins, and no judge changed |
| a torn write with its mark | 794217fd | it tears a segment's write, which the redo file now precedes | **yes**: it runs with that file off, and `TestTornRedoPageBesideALostSiteNeedsNoOperator` has the other way |
| the referee's check of streams | f97de8c6 | yes: a stream now has each change of a row | for what a commit leaves, and for a change that is sent twice. It does not judge the values in between: see below |
| the order of changes in `test/e2e` and `published_test.go` | 0b651bee and before | yes: they had net changes | **stricter**: exact sequences, where two had only kinds in order |
| the tests of rooms, log groups, long rounds and the loop's attempts | 765501ac, 9a09967d, 4576e812 | they went with their code | **yes** for what outlives it: calls commit once through a fail-over, wait for locks, and read fresh |
| light calls wake no threads | 1ba9a49e | yes: one thread did not hold the peak | it asks for the opposite, on both sides of the threshold |
| the tests of names | 6d8add6a | no | **yes**: the old ones run under format 10, most also under 11, and three lost their marks |
| `width_bucket`, and eight more mutants that are known | 0da2ccf6 | the statements were new | nothing that was compared is left out. But `width_bucket` is not compared at 1e308, or with 2,147,483,647 buckets |

## After 0.3.0

Each verdict is that of a tester who did not write the change.

| test | was it wrong? | as strict? |
| --- | --- | --- |
| `TestMonitoring/NodesAway` | yes: it paused two nodes by name, which could have become voters | **yes**, for what it meant: it now picks two that do not vote |
| `TestFrameworks` | yes: any library's warning failed it, and GORM printed each statement that took over 200 ms | **no**: what the programs print on standard error is no longer compared |
| `TestNodeWithASlowDiskIsNotReady` | no: [the rule changed](bugs/bad-second-refuses-a-drain.md) | **yes**, for the new rule |
| `TestOldPasswordIsRefusedAtASiteThatIsCutOff` | no: its bug is bounded now | it was weaker, since it takes the first 30 s. The old test is **restored** as `TestOldPasswordIsRefusedAsSoonAsItsSiteIsCutOff` |
| the tests of the redo file's writer (`TestEntriesCanBeReadUntilTheirSegmentHasThem`, `TestFullRedoFileOverwritesNothing`, `TestSectorHasRoomForItsLargestFields`, `TestVoterDoesWithoutARedoFileUntilThereIsRoom`), and `TestAScrambledRecordIsSparedOnlyIfItIsUnchanged` | no: their code is gone | rightly removed |
| the tests of the redo file's replay | no: they now open files that 0.3.0 wrote | **no**: they have 28 recorded moments, where the power failed at every step of the writer, and [one case](bugs/cut-redo-files-stop-the-cluster.md) passes for whole. They also start twice, and tear the replay's writes |
| the simulator's two tests of the redo file | no: the file is gone | removed. The tests of a segment's loss and of its torn write, which were there, now run on the real path. None has a garbled page beside a lost site |
| `TestTornWatermarkKeepsTheOneBefore` | no: the file has more slots | **yes**: the file must still bound every vote |
| the two tests of the lab's disk: `TestPowerLossLeavesTheLastSyncAndATornWrite`, `TestPowerLossUndoesAnUncachedWrite` | no: [the disk is harsher](torn-pages.md) | **yes**, for the new model, but 5 seeds must lose whole writes, where 20 had to |
| the three stories of void offers | no: the harsher disk changed their seeds | **yes** in each seed. They may take up to 60 seeds to make an offer void, where they had 12 |
| `TestLockMovesNoSnapshotUnderACursor`, and the lock of a deferred trigger | yes: they pinned a holder's old rows, and a move at `REPEATABLE READ` | **yes**, for the new rule |
| `TestLockedRowIsUpdatedUnderReplay` | no: the lock is stricter | **no**: the rival's write is split in two, since the one write now gives 40001 |
| `testMovedRowIsDeletedFirst`, `testOldRowsOfALargeCommit` | no: a large commit has a journal now | **no**: they no longer cover the commits of 0.3.0, which have none |
| the tests of names: a stranger's grant, a superuser, and the referee's judge of spaces | no: the rule changed | they were weaker, and were **restored** to their old set-ups. The model of histories now counts fewer callers as strangers, and has had no second reader |
| the tests of expressions of an earlier release, and of numeric and unknown zones | no: an audit took the lists' place | they were weaker, and were **restored**. The later changes to the audit's tests have had no second reader |
| `TestRerunsLogOnlySoManyLargeAnswers`, `TestBadSlotHidesNoVote`, `TestDrawBesideAWaitingMessageFollowsItsDraws` | the first and the last pinned what a tester showed to be a bug. The second follows the watermark's four slots, and leaves out [the two of its last write](bugs/torn-watermark-passes-for-damage.md) | no second reader yet |
| the referee's run against PostgreSQL | no: the rule of names changed | **no**: it leaves out the judge of name spaces |
| `TestIndexesThatIgnoreCaseAreSetAside`, `TestOnlyIndexesWithPatternsAreSetAside`, `TestEarlierReleaseIsTrustedOnlyForWhatHasNotChanged`, `TestAliasedRowChangesItsKeysOnlyWithItsIndexesSetAside` | no: an audit took the lists' place | removed with the lists. The audit has tests of its own |
| `TestCallsOfABatchDoNotAllocate` | yes: the race detector has a `sync.Pool` drop items at random, and it failed 154 of 300 runs there | **yes**: it has the same limit, and runs only without the detector |
| `TestFaultNearPeakKeepsThePromisedPause` | yes: [the simulator charged twice](bugs/fault-near-peak-leaves-a-backlog.md) for a packet that was sent again | **stricter** in what it asks, on a kinder model |
| `TestRangesOnRealThreadsPassTheAudits` | yes: TPC-C's statements failed with its first transaction, so it could send just one | **stricter**: it now counts what was sent |
| `TestThreadsAreWokenOnlyWhileTheyHelp` | no: threads wake at 90% | **no**: at least 97 periods must be shared, where exactly 99 were |
| the tests of `base/uring` | no: [it is gone](cost-of-a-vote.md) | they are those of `base/syncer` now |
| the tests of names before format 12, and their model | no: [the rule changed](owners-of-names.md) | for the new rule. A stranger gets 23505 until finalizing, and in format 11 the model grants a pool's second role last |
| `TestHeirScansSlowlyWhileCommitsAreLate`, `TestMissesPayForNoScanOfACompleteFilter` | no: [one budget](background-work.md) paces scans, and [outlines](misses.md) changed what a miss pays for | they gave way to tests of the new rules, which have had no second reader |
| the three tests `TestRepeatedRead…` of freshness, loss and writes, and `TestReadThatAnOlderGatewaySendsIsNotRun` | no: [reads are calls again](reads.md) | they are the tests `TestCallOfARead…`, `TestReadOfALoop…` and `TestOnlyItsRoutineRunsARead` now |
| the tests of stretches: `TestPostponedCallsAreNoGainOfAStretch`, `TestShortStretchesEarnOnlyABriefRest` | no: [rounds](rounds.md) took their place | they are those of rounds now |

## What is still weaker

- The load's audit takes a fresh snapshot at one site. Only `tidewater check`, the simulator and the load's sampled answers judge freshness at the others.
- A listed mutant may give any answer but an internal error, and not only the one that its reason describes. About a third are listed only because earlier trials have moved the two servers' sequences apart.
- The check takes a row for locked until 4 s after a holder has failed, and while any `SKIP LOCKED` is open.
