# Bugs

Each file says who found a bug, how it showed, what caused it, how it was mended, what that cost, and which test shows it.
`go test ./test/lint -run Index -rewrite` makes this page.

## Open

| kind | bug |
| --- | --- |
| wrong answer | [An upgrade misses a change of meaning that only the writers' session shows](upgrade-cannot-see-the-writers-session.md) |
| security | [A secret in a statement that has no word for a password is logged](unannounced-secret-is-logged.md) |
| hang | [While every disk takes over 2 s to sync, no commit is confirmed](commits-fail-while-every-sync-takes-seconds.md) |
| hang | [A loader can hold up all schema changes of its own user](loader-holds-up-all-schema-changes.md) |
| hang | [A namesake that comes or goes in a role's schema aborts the writers that have no schema of their own](namesake-in-a-roles-schema-aborts-writers.md) |
| hang | [A damaged store that takes over half of its disk is not replaced until an operator acts](rebuild-needs-room-for-a-second-copy.md) |
| hang | [A slow `FOR UPDATE` over many rows gets none while others keep taking those that it finds](slow-and-large-lock-keeps-missing.md) |
| hang | [After a storm of restarts, eight good nodes wait for the ninth](small-council-needs-every-seat.md) |
| hang | [After a power loss everywhere, two machines that stay down need an operator](two-nodes-stay-down-after-a-power-loss.md) |
| promise | [Where a site lacks rows, a statement pays a round trip between sites for each that it reads in turn](borrowed-rows-cost-a-round-trip-each.md) |
| promise | [A site that is short of processors for everybody's commits bears all refusals](busy-site-bears-all-refusals.md) |
| promise | [A claim of a sequence's values that is sent back gets no turn](claim-that-is-sent-back-starves.md) |
| promise | [A client that gives its transactions up is taken to retry, and reserves a whole table](client-that-does-not-retry-reserves-a-table.md) |
| promise | [A `COPY FROM` gets 0A000 if its columns change while its data arrives](copy-fails-beside-a-migration.md) |
| promise | [A simple query that shows a result before its `COPY FROM STDIN` can get 40001](copy-query-gets-40001.md) |
| promise | [A draw neither waits for nor sees the `setval` of a message that has read rows](draw-passes-a-setval-that-rests-on-rows.md) |
| promise | [A dropped sequence leaves its counter's row for ever](dropped-sequence-leaves-its-counter.md) |
| promise | [`tidewater check --hostile` fails on the p99 of hot rows, under attacks that take the processors](hot-rows-are-at-the-hostile-limit.md) |
| promise | [A large commit whose node stalls gets its error after more than 10 s](large-commit-that-stalls-is-answered-late.md) |
| promise | [Where processors are the limit, an overload keeps a queue of 250 ms, and a small pool is never refused](lenient-window-keeps-a-queue.md) |
| promise | [While a site is away, a node commits however wrong its clock is](no-clock-is-fenced-while-a-site-is-away.md) |
| promise | [Under overload, innocent transactions can wait for seconds, and the backlog can outlast the surge](overload-reaches-bystanders.md) |
| promise | [Under spread, a fault can still keep a writer of a hot row waiting for over 2 s](pauses-exceed-their-limits.md) |
| promise | [A query that waits for a lock after a savepoint outlasts its timeouts](repeated-query-starts-its-timeouts-anew.md) |
| promise | [Under replay, the holder of a changed row gets 40001 if it uses an index of that table](replay-refuses-an-index-of-a-locked-row.md) |
| promise | [A statement whose retries use up its time gets 55P03, though no row is locked](retry-over-a-slow-link-blames-a-lock.md) |
| promise | [At peak, a rolling upgrade moves the adjudicator to a node that lacks its rows](rolling-restart-ends-at-a-cold-adjudicator.md) |
| promise | [With several adjudicators, a load after two truncations has half the room](second-copy-halves-a-load-under-spread.md) |
| promise | [A signal that is sent before a wait stands, although its run is then thrown away](signal-before-a-wait-stands.md) |
| promise | [A slot's memory grows with the rows of one large commit](slots-memory-grows-with-a-commit.md) |
| promise | [In some corners, SQL answers otherwise than PostgreSQL 15](small-differences-from-postgres.md) |
| promise | [Some large commits still pause the others while they cross a narrow link](some-large-commits-cross-whole.md) |
| promise | [A store is copied from a site that is seconds away, to spare the adjudicator's machine](store-is-copied-from-a-slow-site.md) |
| promise | [Timestamps that are ahead lose only 43 s a day](timestamps-return-slowly.md) |
| promise | [A transaction of over 4 s never commits if it only reads a busy row, and writes elsewhere](transaction-without-a-lease-never-commits.md) |

## Limit

| kind | bug |
| --- | --- |
| lost data | [An archive that lacks its newest files passes for whole](archive-lacks-its-newest-files.md) |
| lost data | [Backups and archives of 0.1.0 can join two histories](first-releases-files-name-no-epoch.md) |
| lost data | [A restore to a time is off if no right clock saw that the timestamps were](no-right-clock-saw-the-lead.md) |
| lost data | [An acknowledged commit is lost if both its disks are spoiled, and one of them goes back whole](two-spoiled-disks-lose-a-commit.md) |
| wrong answer | [At a site that is cut off, a clock that runs slow stretches max_staleness](slow-clock-stretches-staleness.md) |
| security | [An old password or a revoked privilege works for the first 30 s of a cut](old-rights-outlast-the-start-of-a-cut.md) |
| hang | [After some pairs of faults, two sites that are in touch wait for the third](two-sites-wait-for-the-third.md) |
| promise | [Over very slow links, a request took more than 10 s](answer-takes-over-10-s.md) |
| promise | [A node whose clock is beyond the bound goes on committing if the others cannot show that](clock-near-its-bound-is-not-fenced.md) |
| promise | [A flood of TLS handshakes keeps out most new clients of its own address](handshake-flood-from-own-address.md) |
| promise | [A read can see a commit whose writer never got its acknowledgement](read-sees-unacknowledged-commit.md) |
| promise | [After a start with most clocks ahead, timestamps stay ahead](timestamps-stay-ahead.md) |

## Mended

| kind | bug |
| --- | --- |
| lost data | [`member abandon` said that nothing is lost, and a third of the rows was then gone](abandon-says-nothing-is-lost.md) |
| lost data | [ADD PRIMARY KEY undid schema changes that had committed while it ran](add-primary-key-undoes-other-changes.md) |
| lost data | [An answer from a store that had been outvoted could fill the next table of rows](answer-in-flight-outlives-a-doubt.md) |
| lost data | [The archive got a gap from one failed sync, or from a disk that was unmounted](archive-counts-a-file-that-its-disk-lacks.md) |
| lost data | [An archive whose address has a doubled slash begins anew at each restart](archive-is-not-listed-after-a-doubled-slash.md) |
| lost data | [An archive joined two histories after the data folders were put back](archive-joins-two-histories.md) |
| lost data | [An attempt of the clients' loop was sent again without its writes](attempt-of-a-loop-is-sent-again-empty.md) |
| lost data | [A backup replaced another on S3 storage that ignores `If-None-Match`](backup-is-replaced-where-conditions-are-ignored.md) |
| lost data | [A backup that passed its check restored to a broken schema](backup-keeps-dangling-temp-references.md) |
| lost data | [A backup to S3 could replace an earlier one](backup-to-s3-replaces-an-earlier-one.md) |
| lost data | [One bad byte at each site, in different rows, made all three empty their stores](bad-blocks-erase-every-copy.md) |
| lost data | [An acknowledged commit vanished after a power loss, because two sites each had a bad byte in an older entry](bad-byte-in-log-drops-later-commits.md) |
| lost data | [One bad byte in a store's manifest made the node delete its tables at the next start](bad-byte-in-manifest-erases-store.md) |
| lost data | [An UPDATE undid what its check's function had written, and left the indexes wrong](check-function-corrupts-index.md) |
| lost data | [A store that had just copied a bucket could give a damaged store only some of a large commit's pieces](copy-as-of-a-link-gives-patches-that-lack-pieces.md) |
| lost data | [A serializable copy lacked rows, if its transaction dropped or attached something](copy-misses-rows-beside-a-drop-or-an-attachment.md) |
| lost data | [A store that had copied a wrong row helped to outvote the right copy](copy-of-a-wrong-row-outvotes-the-right-one.md) |
| lost data | [An acknowledged commit vanished when its file was cut or removed in two sites](cut-or-removed-log-passes-for-whole.md) |
| lost data | [Acknowledged commits vanished when damage in the middle of a log still passed for its torn end](damage-passes-for-a-torn-end.md) |
| lost data | [An acknowledged commit vanished when the end of its log was damaged in two sites](damaged-end-passes-for-a-torn-one.md) |
| lost data | [After two sites were spoiled, the cluster ended an epoch below a commit of which a damaged log still told](damaged-forgotten-voter-is-passed-over.md) |
| lost data | [A power loss soon after the first start could take the whole data folder](data-folder-is-not-synced.md) |
| lost data | [A confirmed insert went to a table's old id after a TRUNCATE in the same statement](deferred-trigger-loses-its-insert.md) |
| lost data | [ADD COLUMN under a pending trigger stored a row that could not be read](deferred-trigger-stores-corrupt-row.md) |
| lost data | [A partition's disabled triggers still cascaded](disabled-triggers-of-a-partition-still-cascade.md) |
| lost data | [A drain ended although the heir had reached no holder of the history](drain-ends-with-no-holder-in-reach.md) |
| lost data | [`member drain` said that the site has every row, and it had almost none](drained-though-mate-is-empty.md) |
| lost data | [Sites that were emptied in turn, each as soon as the last one served, lost the history of changes](emptied-node-serves-without-its-history.md) |
| lost data | [A commit could be cut off if two sites each had one emptied disk and one damaged log](empty-and-damaged-disks-hide-a-quorum.md) |
| lost data | [After a snapshot in one site and a disk with only `control` in another, the cluster stalled, and their own disks no longer helped](epoch-ends-though-its-start-is-missing.md) |
| lost data | [After two sites were spoiled, an epoch was cut below commits of which `control` still told](epoch-is-cut-below-its-checkpoint.md) |
| lost data | [`upgrade finalize` and `restore` returned before the catalog had the new format](finalize-returns-before-the-catalog.md) |
| lost data | [The columns that FOR KEY SHARE returned were not checked](for-key-share-reads-are-not-checked.md) |
| lost data | [After two sites were spoiled, the cluster went on without a commit that one node still had in its log](forgotten-voter-has-the-commit.md) |
| lost data | [A DROP … CASCADE on a node that was short of memory dropped unrelated views and checks](full-heap-drops-unrelated-objects.md) |
| lost data | [An old disk took over the cluster, if both its history and the new one had had an abandonment](generations-of-two-histories-collide.md) |
| lost data | [Transactions counted too few rows, committed duplicates into a unique key, and confirmed rows vanished from its index](hand-over-empties-index-scan.md) |
| lost data | [A slot was called lost, and the archiver gave up, while the holders of their log were only down](history-is-called-lost-while-its-holders-are-down.md) |
| lost data | [A writer committed half of what an unfinished index's function had done](index-build-commits-half-a-function.md) |
| lost data | [Statements that a client sent before its Terminate were dropped](input-before-a-terminate-is-dropped.md) |
| lost data | [A subscriber got net changes: no event of an outbox, and an insertion filtered by its later update](insertion-is-sent-with-its-later-update.md) |
| lost data | [A large commit sent nothing from before a `TRUNCATE` that was itself not sent](large-commit-drops-changes-before-an-unsent-truncate.md) |
| lost data | [A large commit's rows reached subscribers shuffled](large-commit-is-sent-shuffled.md) |
| lost data | [An ALTER TABLE with a rewrite and another action changed all earlier commits](later-rewrite-changes-earlier-commits.md) |
| lost data | [After two sites were spoiled, a log was ended below commits of which the third site's header told](log-ends-below-what-a-header-knows.md) |
| lost data | [A log went on writing and voting after a write had failed](log-goes-on-after-a-failed-write.md) |
| lost data | [A node that started on a failing disk denied commits that it had, or vouched for some that it had not](log-is-misread-at-start.md) |
| lost data | [Disks of a lost history passed the check of twin epochs in three ways](lost-history-passes-the-check-of-twins.md) |
| lost data | [Committed rows vanished, and strangers' rows appeared in new tables, after a schema change inside another](nested-ddl-erases-table.md) |
| lost data | [In an upgraded cluster, an old disk beside a damaged log lost an acknowledged commit](old-copy-of-upgraded-disk-is-trusted.md) |
| lost data | [A log that had lost its redo file passed for whole beside an old watermark](old-watermark-and-no-redo-file-pass-for-whole.md) |
| lost data | [One disk that was full for ten seconds lost a slot at every node, and gave the archive a gap](one-full-disk-loses-history-everywhere.md) |
| lost data | [An update by key set generated columns to NULL](patch-emptied-generated-columns.md) |
| lost data | [A query that was fetched in parts lost writes, saw later ones, and leaked](portal-undoes-committed-writes.md) |
| lost data | [A power loss just as a node started left its store unusable](power-loss-at-a-start-loses-the-marker.md) |
| lost data | [After its node was removed and added again, a connection's `DELETE` emptied a lasting table](readded-node-loses-temporary-tables.md) |
| lost data | [A slot was lost, and the archive got a gap, though every disk had room](reader-is-lost-on-a-disk-with-room.md) |
| lost data | [Orderly removals, or sites emptied in turn, destroyed the history of `tidewater.changes` while status said healthy](removal-loses-history.md) |
| lost data | [A stream skipped the commits from before its publication was renamed or replaced](renamed-publication-skips-commits.md) |
| lost data | [An adjudicator that returned served rows from before an acknowledged large commit](replaced-adjudicator-undoes-a-large-commit.md) |
| lost data | [A restore to a time left out commits after a start with wrong clocks](restore-to-a-time-after-wrong-clocks.md) |
| lost data | [`restore --table` succeeded with half of a partitioned table's rows](restored-partitions-share-hidden-keys.md) |
| lost data | [A restored table misled its subscribers, the change feed, or its own readers](restored-table-misleads.md) |
| lost data | [A site never got the logs of the epochs that it had missed, and status said healthy](returned-site-lacks-the-history-of-its-absence.md) |
| lost data | [A disk that came back adopted an epoch that was cut below its checkpoint](returning-disk-adopts-a-cut-below-its-checkpoint.md) |
| lost data | [Rows that a transaction wrote before its `TRUNCATE` were not sent](rows-before-a-truncate-are-not-sent.md) |
| lost data | [A bad bit in a scratch file was committed at every site](scratch-file-is-believed-unchecked.md) |
| lost data | [A confirmed INSERT was lost, or an UPDATE undid a trigger's writes, when its function ran SET CONSTRAINTS](set-constraints-loses-an-insert.md) |
| lost data | [If disks in two sites are spoiled, two kinds of sign that a commit is missing did not stop the seal](signs-of-a-lost-commit-are-passed-over.md) |
| lost data | [After two sites were spoiled, the cluster went on without commits that a node with a slow disk had](slow-forgotten-voter-is-passed-over.md) |
| lost data | [A snapshot of the adjudicator's disk, put back beside a damaged log, lost an acknowledged commit](snapshot-at-home-disproves-damaged-entries.md) |
| lost data | [A row filter took the insertion of an update that had been split](split-update-loses-its-insertion.md) |
| lost data | [While half of a council was being abandoned, that half decided a revision of its own, or crashed](stand-in-decides-another-revision.md) |
| lost data | [A start discarded a redo file that had the only copies of acknowledged commits](start-discards-the-redo-file.md) |
| lost data | [After two sites were spoiled, an epoch was cut below commits of a store that could not be opened](store-that-is-set-aside-shows-nothing.md) |
| lost data | [Two sites deleted intact rows while their logs were away, and the loss of the third then lost them](stores-discard-rows-while-logs-are-away.md) |
| lost data | [A subscriber missed the writes that came before a DROP COLUMN](subscriber-misses-writes-before-a-dropped-column.md) |
| lost data | [A swap of unique values reset a subscriber's own columns](swap-resets-a-subscribers-columns.md) |
| lost data | [A store's table was closed before its sync, which could then miss a failed write](table-is-closed-before-its-sync.md) |
| lost data | [A thousand fail-overs lost every slot, and gave the archive a gap](thousand-epochs-lose-every-slot.md) |
| lost data | [A power loss destroyed acknowledged entries in the page that the disk was writing](torn-page-destroys-earlier-entries.md) |
| lost data | [A transaction that was open while an upgrade was finalized sent only its net changes](transaction-across-finalizing-sends-net-changes.md) |
| lost data | [Two sites started on empty data folders, and the cluster silently went back to what the third had](two-emptied-sites-go-on.md) |
| lost data | [Two nodes started on empty data folders, and the cluster silently went on without their last commits](two-emptied-voters-go-on.md) |
| lost data | [Two sites that came back on their own disks went on without the commits that the third had made meanwhile](two-returned-sites-outvote-the-epoch.md) |
| lost data | [Two sites lost the file `control`, and the cluster went on without commits that both still had in their logs](two-sites-lose-control-files.md) |
| lost data | [An UPDATE undid what its own trigger had done to a later row](update-overwrites-its-triggers-write.md) |
| lost data | [Updates beside the build of an index were sent as deletions and insertions](updates-beside-a-build-are-sent-as-deletions.md) |
| lost data | [One bad byte at each site, in different rows, made an upgrade set all stores aside](upgrade-sets-every-store-aside.md) |
| lost data | [A large commit that never happened made a returning adjudicator lose small updates](void-large-commit-makes-adjudicator-lose-small-updates.md) |
| lost data | [After two sites were spoiled, an epoch was ended a second time, although a watermark told of its successor](watermark-of-a-forgotten-epoch.md) |
| lost data | [With 62 logs or more, a power loss could tear the watermark](watermark-outgrows-its-sector.md) |
| lost data | [After the way back from an upgrade, a restore left out commits](way-back-loses-the-archives-files.md) |
| lost data | [Updates and deletions after an `ATTACH` were not sent, if the transaction had written the table before](writes-after-an-attach-are-not-sent.md) |
| lost data | [Writes were sent by a name or a publication that their table got later in the same transaction](writes-go-by-a-later-definition.md) |
| wrong answer | [`pg_stat_activity` dropped the comment before a statement](activity-drops-a-leading-comment.md) |
| wrong answer | [The `CHECK` of a new column was not tested on the existing rows](added-check-skips-the-existing-rows.md) |
| wrong answer | [A second check under an advisory lock showed the old value](advisory-lock-shows-an-old-value.md) |
| wrong answer | [An aggregate's argument computed a volatile `GROUP BY` key again](aggregate-computes-a-volatile-key-again.md) |
| wrong answer | [The JSON of an aliased row had the aliases as keys](aliased-row-has-other-keys.md) |
| wrong answer | [ALTER TABLE left a valid foreign key over orphans](alter-table-function-orphans-rows.md) |
| wrong answer | [A foreign key was validated, and a child had no parent](attach-and-validate-lets-an-orphan-past-a-foreign-key.md) |
| wrong answer | [An upgrade rebuilt a sound index under other settings, or stopped its writes](audit-takes-its-session-for-the-writers.md) |
| wrong answer | [A call beside `tidewater.last_transaction()` or `tidewater.outcome` was made twice](call-beside-one-row-is-made-twice.md) |
| wrong answer | [In PL/pgSQL, `CALL` set `FOUND`, and `NOTIFY` cleared it](call-sets-found.md) |
| wrong answer | [Volatile calls came in another order or number than in PostgreSQL](calls-in-another-order.md) |
| wrong answer | [After a cancelled `nextval`, a short `CYCLE` sequence gave one value twice in a row](cancelled-caller-keeps-a-value-of-a-cycle.md) |
| wrong answer | [A parent's change from 1.0 to 1.00 did not cascade](cascade-skips-an-equal-key.md) |
| wrong answer | [`pg_trigger_depth()` was one too low under a foreign key's action](cascade-trigger-has-too-low-a-depth.md) |
| wrong answer | [A delete left its row's index entry behind, if the indexed function caught a refusal](caught-refusal-leaves-an-index-entry.md) |
| wrong answer | [Renaming an enum's label rebuilt another role's index with wrong entries, if its function caught the refusal](caught-refusal-spoils-a-rebuilt-index.md) |
| wrong answer | [Values that a transaction had claimed ahead outlived a `setval`](claimed-values-outlive-a-setval.md) |
| wrong answer | [After a small correction of good clocks, `clock_timestamp()` ran ahead and then fell](clock-falls-as-a-detour-ends.md) |
| wrong answer | [`COLLATE "C"` was accepted and forgotten](collate-c-is-forgotten.md) |
| wrong answer | [A second login of an application, or its back office, was told `false` of a name that had committed](colleague-is-told-false-of-a-commit.md) |
| wrong answer | [A DELETE took every row, because `live.trip.id` meant the column of `archive.trip`](column-of-another-schemas-table.md) |
| wrong answer | [A commit finished a schema change with later settings, and from a moved sequence](commit-finishes-a-survey-by-later-settings.md) |
| wrong answer | [Writes after a renaming reach a subscriber under the table's old name](commit-gives-a-renamed-table-one-name.md) |
| wrong answer | [A deferred `STABLE` trigger did not see the rows that it was to check](constraint-trigger-misses-its-rows.md) |
| wrong answer | [A copy of a named request committed at a site that had yet to hear of a new name space](copy-at-a-lagging-site-misses-a-new-name-space.md) |
| wrong answer | [A `COPY FROM` escaped a migration that kept the names and types of its columns](copy-escapes-a-conversion.md) |
| wrong answer | [A `COPY FROM` stored wrong values, if a migration renamed or converted its columns while its data arrived](copy-follows-renamed-columns.md) |
| wrong answer | [In the copy of a template, a column generated as `t::oid` was not equal to `t::oid`](copy-keeps-a-generated-oid.md) |
| wrong answer | [A copy lacked rows, although its transaction had closed the source or put a trigger on it](copy-misses-rows-of-a-source-that-it-closes.md) |
| wrong answer | [In the copy of a template, a `regclass` column showed numbers and matched no table](copy-of-a-template-names-the-template.md) |
| wrong answer | [The copy of a template had rows that the template had not](copy-runs-functions-that-write.md) |
| wrong answer | [`COPY FROM` took a stray carriage return for the end of a row](copy-splits-a-row-at-a-carriage-return.md) |
| wrong answer | [A correlated aggregate took another row's total](correlated-sum-takes-another-rows-total.md) |
| wrong answer | [After a crowd, a short `CYCLE` sequence repeated values before it had given the others](crowd-keeps-values-of-a-cycle.md) |
| wrong answer | [`current_schema()` skipped a temporary schema that was yet to be made](current-schema-skips-pg-temp.md) |
| wrong answer | [currval gave a value of another sequence, whose creation had been rolled back](currval-of-a-sequence-that-was-undone.md) |
| wrong answer | [`currval` in a write of several rows gave a later row's value](currval-runs-ahead-of-its-row.md) |
| wrong answer | [A cursor that may lock forbade names and ended connections for rows that were never fetched](cursor-acts-for-rows-not-fetched.md) |
| wrong answer | [A cursor kept the time zone and the role with which it was declared](cursor-keeps-its-settings.md) |
| wrong answer | [After a schema change a cursor's function read a table that was gone, or the cursor failed for no reason](cursor-meets-a-schema-change.md) |
| wrong answer | [A named request was charged after its first copy had got 40P01](deadlock-leaves-a-name-unspent.md) |
| wrong answer | [Under replay, a `FOR UPDATE` that lost a deadlock returned rows that `SKIP LOCKED` then took](deadlocks-loser-locks-nothing.md) |
| wrong answer | [A deferred trigger that took a lock closed the connection, or read an old snapshot](deferred-lock-closes-connection.md) |
| wrong answer | [A superuser under a role was told `false` of its own commit](definer-hides-a-superusers-own-commit.md) |
| wrong answer | [A `SECURITY DEFINER` function turned its caller's doubt into `false`](definer-turns-a-doubt-into-false.md) |
| wrong answer | [A stream named a deleted row by another text than it was inserted under](deletion-has-another-key-than-its-insertion.md) |
| wrong answer | [`DISABLE TRIGGER ALL` on a table switched off its partitions' own foreign keys](disable-trigger-reaches-a-partitions-own-keys.md) |
| wrong answer | [`pg_terminate_backend` ended the connection of a row that `SKIP LOCKED` skipped](discarded-attempt-ends-connection.md) |
| wrong answer | [A name could no longer commit, although no run that counted had asked for its outcome](discarded-attempt-forbids-name.md) |
| wrong answer | [An attempt that did not count left traces](discarded-attempts-leave-traces.md) |
| wrong answer | [A message committed without the `setval` that its earlier run had made](discarded-run-keeps-its-setval.md) |
| wrong answer | [A run that was thrown away had already set a sequence](discarded-run-sets-a-sequence.md) |
| wrong answer | [`SELECT DISTINCT gen_random_uuid(), gen_random_uuid()` gave one value twice](distinct-gives-two-random-columns-one-value.md) |
| wrong answer | [DROP COLUMN silently dropped a check or an index of the whole row, and valid drops were refused](drop-column-takes-a-whole-row-check.md) |
| wrong answer | [DROP CONSTRAINT of a check dropped a unique index or the primary key in its place](drop-constraint-drops-an-index.md) |
| wrong answer | [`DROP TABLE t, t_pkey` dropped the table](drop-took-an-index-for-a-table.md) |
| wrong answer | [A dump loaded with other defaults or swapped columns, or not at all](dump-changes-definitions.md) |
| wrong answer | [A dump gave a materialized view the column names of its query](dump-forgets-materialized-view-columns.md) |
| wrong answer | [A dump had a table's old rows and its restarted sequence](dump-has-old-rows-and-a-restarted-sequence.md) |
| wrong answer | [`pg_dump` left out the indexes that an upgrade had set aside](dump-omits-stale-indexes.md) |
| wrong answer | [A node of the surviving site was emptied, copied an abandoned disk, and was let in](emptied-node-joins-the-lost-history.md) |
| wrong answer | [A delete left its row's index entry behind, if the predicate's function had changed its mind or the index was being built](entry-stays-when-its-function-changes.md) |
| wrong answer | [An error said that its table was in `public`, wherever it was](error-names-the-wrong-schema.md) |
| wrong answer | [A function with `EXECUTE … USING` stopped working after enough calls](execute-using-wears-out-function.md) |
| wrong answer | [A `READ ONLY` transaction committed what the arguments of an `EXECUTE` wrote](execute-writes-in-read-only.md) |
| wrong answer | [Two different expressions gave one value, and an index of one function answered for another](expressions-taken-for-one-another.md) |
| wrong answer | [`ROLLBACK TO` gave XX000 after a pipeline of `BEGIN`, `SAVEPOINT`, a failing Parse and `COMMIT`](failed-parse-loses-savepoint.md) |
| wrong answer | [A name committed after `false` while the adjudicator was still 0.3.0](false-then-commit-under-an-old-adjudicator.md) |
| wrong answer | [After a clock had run fast, `tidewater.outcome` said false of a commit, and its name committed again](fast-clock-forgets-names-early.md) |
| wrong answer | [The feed lacked a column that was added by a statement which rewrote the table](feed-lacks-a-column-added-beside-a-rewrite.md) |
| wrong answer | [After a `ROLLBACK TO`, the change feed showed a `TRUNCATE` or a rewrite in the wrong place among its commit's rows](feed-misplaces-an-emptying.md) |
| wrong answer | [The change feed showed old commits under today's names, and nothing of a TRUNCATE](feed-rewrites-old-commits.md) |
| wrong answer | [The change feed shows nothing of DROP TABLE, or of a primary key that is built in batches](feed-shows-no-schema-changes.md) |
| wrong answer | [A `FETCH` that was prepared before its cursor existed always got 0A000](fetch-prepared-before-its-cursor.md) |
| wrong answer | [Finalizing swapped a view's columns, and a refresh stored rows that nothing could read](finalize-swaps-a-views-columns.md) |
| wrong answer | [Finalizing took away the zones' names that operating systems add](finalizing-drops-names-of-zones.md) |
| wrong answer | [`LOCK TABLE` in the first statement showed the rows from before its holder's `TRUNCATE`](first-lock-table-shows-old-rows.md) |
| wrong answer | [A cluster's first schema change went by the old format](first-schema-change-has-the-old-format.md) |
| wrong answer | [After a second, `FOR UPDATE` gave a second client a row that the first still had](for-update-has-two-holders.md) |
| wrong answer | [`FOR UPDATE OF` a view locked nothing](for-update-of-view-locks-nothing.md) |
| wrong answer | [`FOR UPDATE` returned a row that a function of the same query had changed](for-update-returns-a-row-that-it-changed.md) |
| wrong answer | [A parent could be deleted although it had a child](foreign-key-leaves-an-orphan.md) |
| wrong answer | [A node that was restarted on another cluster's folder fed that cluster's log to a healthy one](foreign-node-answers-at-first.md) |
| wrong answer | [A disk that was abandoned, or was another cluster's, was served as this cluster's](foreign-store-is-served.md) |
| wrong answer | [After a fail-over, a writer kept ids from before its row's last holder](forgotten-holder-disorders-draws.md) |
| wrong answer | [A PL/pgSQL cursor called its query's functions for rows that were never fetched](function-cursor-writes-every-row.md) |
| wrong answer | [A function went on failing for a schema that had been made, or granted to its owner](function-keeps-a-schemas-error.md) |
| wrong answer | [A function that returns a table's rows rounded a column whose type had changed, or failed after ADD COLUMN](function-keeps-a-tables-old-columns.md) |
| wrong answer | [`DROP … CASCADE` kept a function that returns the rows of the dropped table](function-outlives-its-table.md) |
| wrong answer | [After an upgrade, a generated column kept what the old regular expressions gave](generated-column-keeps-old-regexp.md) |
| wrong answer | [Access lists had their grantees by name](grantees-are-listed-by-name.md) |
| wrong answer | [Grouping sets missed a key that an expression only implies](grouping-sets-miss-an-implied-key.md) |
| wrong answer | [A row variable kept half of an assignment that had failed](half-assigned-row.md) |
| wrong answer | [A cursor WITH HOLD kept the time zone of its DECLARE](held-cursor-keeps-its-styles.md) |
| wrong answer | [A value below an acknowledged `setval` was given and kept](held-over-value-outlives-a-crossing-setval.md) |
| wrong answer | [A setval that waited for its run was made twice, or too late](held-setval-is-made-twice-or-late.md) |
| wrong answer | [A function stored a label that its enum no longer had](held-value-keeps-its-old-label.md) |
| wrong answer | [The entry with the highest id was not the latest, even under a row lock](highest-id-is-not-the-latest.md) |
| wrong answer | [The holder of a row that serves as a mutex did not see what the last holder had written](holder-misses-the-last-holders-work.md) |
| wrong answer | [A row that its statement's function had rewritten with the same values was updated without 27000](identical-rewrite-passes.md) |
| wrong answer | [A regular expression that ignored case took σ for ς, and s for ſ](ignoring-case-mixes-letters.md) |
| wrong answer | [`n IN (0.1, 0.2, r)` was false for 0.1](in-list-with-a-real-column-misses-a-number.md) |
| wrong answer | [An index could depend on its writer's time zone, or on an enum's last label](index-depends-on-the-zone.md) |
| wrong answer | [Around a finalizing, new functions met old index entries](index-is-trusted-across-finalize.md) |
| wrong answer | [After an upgrade, an index on a regular expression missed rows and let duplicates in](index-keeps-old-regexp.md) |
| wrong answer | [A row that two transactions had each inserted could be locked by both](inserted-row-has-two-holders.md) |
| wrong answer | [A holder that inserted its row drew before one that had only locked its key](inserting-holder-draws-too-early.md) |
| wrong answer | [FOR KEY SHARE kept a time from before the row's last holder](key-share-keeps-an-earlier-time.md) |
| wrong answer | [A prepared statement and a held cursor did not follow `RENAME VALUE`](labels-of-kept-text.md) |
| wrong answer | [A large commit sent rows after the TRUNCATE that had removed them](large-commit-sends-truncated-rows.md) |
| wrong answer | [A sequence's last_value was behind, so setval repeated values](last-value-is-behind.md) |
| wrong answer | [An `EXECUTE` and a deferred `STABLE` trigger saw a write that PostgreSQL hides](last-write-is-seen-too-soon.md) |
| wrong answer | [`now()` went back by seconds when a cut was healed](late-ping-moves-now.md) |
| wrong answer | [Under the recipe for retention, a late repeat could be charged again](late-repeat-is-charged-again.md) |
| wrong answer | [A late `setval` gave out ids again if the snapshot could not move](late-setval-on-a-held-snapshot.md) |
| wrong answer | [A `setval` before a savepoint and a failure gave out cached ids again](late-setval-repeats-cached-ids.md) |
| wrong answer | [A `STABLE` function with a cursor saw what its earlier calls had written](late-stable-function-sees-its-statement.md) |
| wrong answer | [A change of replica identity took `old_row` out of earlier commits](later-replica-identity-erases-old-rows.md) |
| wrong answer | [A table's first unique index changed the order and the LSNs of earlier changes](later-unique-index-renumbers-earlier-changes.md) |
| wrong answer | [A `BEFORE` trigger for a statement fired after that had written](later-with-query-takes-triggers.md) |
| wrong answer | [An `UPDATE` that locked a free row for each of several workers found the same row for all](lateral-lock-takes-one-row-for-all.md) |
| wrong answer | [A plain `LATERAL` lookup ran a volatile query for each outer row](lateral-lookup-repeats-volatile-calls.md) |
| wrong answer | [A list of name spaces was taken for the name of one](list-of-name-spaces-is-taken-for-one.md) |
| wrong answer | [A lock moved the snapshot of a cursor, or of a slot](lock-moves-a-held-snapshot.md) |
| wrong answer | [A lock moved the snapshot at `REPEATABLE READ`](lock-moves-a-repeatable-snapshot.md) |
| wrong answer | [`LOCK TABLE` missed a partition that was newer than the snapshot](lock-table-misses-a-new-partition.md) |
| wrong answer | [LOCK TABLE stopped no writer](lock-table-stops-no-writer.md) |
| wrong answer | [`EXCEPTION WHEN lock_not_available` did not catch a `lock_timeout`](lock-timeout-cannot-be-caught.md) |
| wrong answer | [FOR UPDATE could show a row as it no longer was](locked-row-is-shown-as-it-was.md) |
| wrong answer | [A `FOR UPDATE` cursor showed a row that its own transaction had changed since it was opened](locking-cursor-shows-changed-row.md) |
| wrong answer | [A locking subquery in `UPDATE … SET` returned rows that the statement had already updated](locking-subquery-sees-updated-rows.md) |
| wrong answer | [In `SET`, a view with `FOR UPDATE` showed rows that the statement had already updated](locking-view-in-set-is-read-once.md) |
| wrong answer | [A connection lacked the stored settings of its database for its whole life](login-forgets-stored-settings.md) |
| wrong answer | [A login under a role with a name space was told `false` of a commit in its own](login-under-a-role-is-told-false.md) |
| wrong answer | [Two logins of different name spaces took one role, and each committed one name](logins-that-take-one-role-charge-twice.md) |
| wrong answer | [A statement could be prepared on a table that had been dropped](lone-parse-sees-old-catalog.md) |
| wrong answer | [A long table's constraints and sequences had other names than in PostgreSQL](long-names-are-cut-otherwise.md) |
| wrong answer | [Correlated lookups shared the random values and ids of one run](lookups-share-volatile-values.md) |
| wrong answer | [A `FOR` loop that ended early had called its query's functions for all rows](loop-calls-functions-for-unreached-rows.md) |
| wrong answer | [A `FOR` loop that left at its first row had drawn a value for every row](loop-draws-ahead-in-a-function.md) |
| wrong answer | [A loop over `TG_ARGV` skipped its first element](loop-over-trigger-arguments-skips-the-first.md) |
| wrong answer | [A `FOR` loop was given rows from before its own earlier turns, though it had locked them](loop-runs-its-query-first.md) |
| wrong answer | [A binary IPv6 network that was cut short was stored as an IPv4 one](malformed-binary-is-stored.md) |
| wrong answer | [A deferred `MATCH FULL` key refused a partly NULL row at once](match-full-is-not-deferred.md) |
| wrong answer | [A read under max_staleness could be 70 ms older than it allowed](max-staleness-is-loose.md) |
| wrong answer | [Two members of a group each committed one name, after the first had lost its right to the table](member-that-lost-its-right-passes-for-a-stranger.md) |
| wrong answer | [Callers that were tied by a login which others are members of no longer met](members-of-a-login-stop-meeting.md) |
| wrong answer | [Four mends of subqueries and sets broke queries that 0.1.0 answered](mends-of-subqueries-went-too-far.md) |
| wrong answer | [`count(c)` counted the rows that a left join had not found](missing-row-of-outer-join-is-not-null.md) |
| wrong answer | [A role that changed its name space before format 12 left no doubt behind](move-before-format-12-is-not-noted.md) |
| wrong answer | [`tidewater.outcome` said `false` of a name that committed before the asker did](moved-snapshot-passes-a-name-by.md) |
| wrong answer | [A lock on a row that nobody wrote did not order ids and times](mutex-row-does-not-order-draws.md) |
| wrong answer | [One node with a shorter name_age let a name commit twice](name-age-differs.md) |
| wrong answer | [Two logins of one application committed a name twice, and its office was told `false` of a commit](name-commits-twice-by-what-it-uses.md) |
| wrong answer | [A name that a login gave outside any space was free again once that login was dropped](name-of-a-dropped-login-is-free-again.md) |
| wrong answer | [A name outlived SET LOCAL and ROLLBACK TO, or went to a driver's lookup](name-outlives-its-scope.md) |
| wrong answer | [A named request was declined by an error, and then charged by its other copy](named-request-is-declined-and-charged.md) |
| wrong answer | [After an abandonment, an old store of an earlier format was taken, and so was an old log without its list of boots](nameless-old-files-are-taken.md) |
| wrong answer | [A transaction that was run again after `ALTER SEQUENCE … MINVALUE` got one value twice](narrowed-sequence-repeats-a-value.md) |
| wrong answer | [A foreign key that was added after DISABLE TRIGGER ALL let orphans in](new-foreign-key-is-ignored.md) |
| wrong answer | [A change from serial to identity repeated ids](new-identity-misses-a-row.md) |
| wrong answer | [A `STABLE` function found no rows after `CREATE INDEX`](new-index-is-empty-to-stable-function.md) |
| wrong answer | [A new table's default drew from the sequence of a namesake in a later schema](new-table-names-its-namesake.md) |
| wrong answer | [`nextval('ids'::text)` in a default kept to the sequence that had the name at first](nextval-of-text-binds-early.md) |
| wrong answer | [now() had another value beside set_config](now-beside-set-config.md) |
| wrong answer | [`now()` stayed a day ahead after the clocks were set right](now-stays-ahead.md) |
| wrong answer | [NOWAIT and SKIP LOCKED called a row locked that nobody had locked](nowait-finds-free-row-locked.md) |
| wrong answer | [A function that found no row gave `(,)`, and not NULL](null-row-of-a-function.md) |
| wrong answer | [`nullif` of a date gave a timestamp, and `AT TIME ZONE 'MET'` was an hour off in summer](nullif-widens-a-date.md) |
| wrong answer | [`$2` in PL/pgSQL was the wrong parameter](numbered-parameters-skip-out.md) |
| wrong answer | [A time zone that was set as a number read back with the other sign](numeric-zone-reads-back-with-the-other-sign.md) |
| wrong answer | [A login under a role was told `false` of a commit in the space of one of its groups](office-under-a-role-is-taken-for-a-pool.md) |
| wrong answer | [After two sites were lost, the old disk of a node that had stayed down was let back in](old-disk-of-a-node-that-stayed-down.md) |
| wrong answer | [After two sites were lost, an old disk showed commits that no longer existed](old-disk-of-an-emptied-site.md) |
| wrong answer | [A function that 0.1.0 made with `SET timezone = 9` kept the wrong sign](old-function-keeps-a-numeric-zone.md) |
| wrong answer | [A finished portal showed old labels after `RENAME VALUE`](old-label-in-a-finished-portal.md) |
| wrong answer | [After RENAME VALUE, a cursor and a function's result gave the old label](old-label-in-a-result.md) |
| wrong answer | [After two sites were lost, an old store or log was taken if the node's control file was lost or early](old-store-without-control-is-taken.md) |
| wrong answer | [After another's `RESTART`, an old transaction's `setval` set nothing](old-transaction-uses-a-retired-series.md) |
| wrong answer | [A materialized view went back in time](older-refresh-overwrites-a-newer-one.md) |
| wrong answer | [A temporary table outlived its `ON COMMIT`, if its transaction had become `READ ONLY`](on-commit-skipped-in-read-only.md) |
| wrong answer | [A tenant's payment was refused for another tenant's name, and then called committed](one-login-joins-two-name-spaces.md) |
| wrong answer | [One file of an abandoned history's log was taken, among a node's own](one-segment-of-the-lost-history.md) |
| wrong answer | [An open transaction drew from a block that a `setval` had voided](open-transaction-draws-from-a-voided-block.md) |
| wrong answer | [After a `RESTART`, an open transaction was given a value that another had](open-transaction-draws-from-an-ended-series.md) |
| wrong answer | [Another request could commit under the name of one that had failed](other-pipeline-takes-the-name.md) |
| wrong answer | [`tidewater.outcome` said false of a transaction that had committed](outcome-false-after-prepare.md) |
| wrong answer | [`tidewater.outcome` said `false` at a new cluster that was about to be restored](outcome-false-before-a-restore.md) |
| wrong answer | [During a restore, `tidewater.outcome` said false of transactions that the backup had as committed](outcome-false-during-restore.md) |
| wrong answer | [A statement acted on a false from `tidewater.outcome` that was only a guess](outcome-guess-is-acted-on.md) |
| wrong answer | [A role could be denied the table that it had just made](own-new-table-is-taken-for-a-rivals.md) |
| wrong answer | [The later transactions of a procedure were not fresh](part-of-a-procedure-is-stale.md) |
| wrong answer | [A column under a partitioned table's foreign key to itself could not be retyped](partitions-cannot-retype-their-own-key.md) |
| wrong answer | [After an upgrade, an index whose function matched a pattern in an `EXECUTE` was still trusted](pattern-hides-in-a-command.md) |
| wrong answer | [After an upgrade, an index that passed a column to a function as a pattern was still trusted](pattern-through-a-function.md) |
| wrong answer | [pg_depend lacked three kinds of row](pg-depend-lacks-some-rows.md) |
| wrong answer | [With `pg_temp` first in `search_path`, `CREATE TABLE` made a lasting table](pg-temp-first-makes-a-lasting-table.md) |
| wrong answer | [A pool's ping took the name that was meant for a payment](ping-takes-the-name.md) |
| wrong answer | [The holder of a guard row read old rows, if its snapshot was pinned](pinned-holder-reads-old-rows.md) |
| wrong answer | [A pipeline committed an INSERT that followed an error](pipeline-commits-after-error.md) |
| wrong answer | [The table of errors called a pooler's report of a lost node uncommitted](poolers-lost-node-is-called-uncommitted.md) |
| wrong answer | [A prepared statement's literals followed a later time zone](prepared-literal-follows-the-zone.md) |
| wrong answer | [A prepared write missed the rows that its arguments had written](prepared-write-misses-its-arguments-rows.md) |
| wrong answer | [A procedure that had committed got errors that tell clients to repeat it](procedure-is-told-to-start-again.md) |
| wrong answer | [After `COMMIT`, a procedure went by the settings with which it had been sent](procedure-kept-its-first-settings.md) |
| wrong answer | [A store went on serving outvoted rows beyond its 256th range](quarantine-forgets-outvoted-rows.md) |
| wrong answer | [Some queries locked other rows than in PostgreSQL](query-locks-other-rows-than-postgresql.md) |
| wrong answer | [`gen_random_uuid()` gave the same value again and again](random-values-repeat-in-transaction.md) |
| wrong answer | [A `READ ONLY` transaction waited for a lock, and then saw nothing of what its last holder wrote](read-only-lock-keeps-old-snapshot.md) |
| wrong answer | [In a `READ ONLY` transaction, a write in a function passed if it met no row, and no handler caught it otherwise](read-only-refuses-by-the-row.md) |
| wrong answer | [A `WITH` query that writes, and has several readers, ran whole before them](read-with-query-runs-first.md) |
| wrong answer | [What a schema change had read was not checked if it failed or was rolled back](reads-of-a-failed-or-undone-alter-are-not-checked.md) |
| wrong answer | [A store was rebuilt before most of its wrong rows had been found](rebuild-cuts-a-comparison-short.md) |
| wrong answer | [A rebuilt store copied another's wrong row, and the right copy was then outvoted](rebuilt-store-copies-a-wrong-row.md) |
| wrong answer | [A recursive query rounded its rows to the precision of its first term](recursive-query-rounds.md) |
| wrong answer | [A query of `WITH RECURSIVE` read a table, where it named a later query](recursive-with-reads-a-table-of-the-same-name.md) |
| wrong answer | [A disk that was refused still fed abandoned commits to another node's store](refused-disk-answers-for-a-moment.md) |
| wrong answer | [`ROW('t'::regclass, 1)` showed a number](regclass-in-a-row-shows-a-number.md) |
| wrong answer | [`\w` and `[[:alpha:]]` did not match `é`, so a clean-up deleted letters](regexp-classes-know-only-ascii.md) |
| wrong answer | [`(m|ms)(.*)` gave its first group `m` of `ms`](regexp-groups-take-the-first-alternative.md) |
| wrong answer | [`(?:a?(ab)?)(b*)` gave `b` of `ab` to its last group](regexp-plain-group-is-merged.md) |
| wrong answer | [`regexp_replace('abc', 'b*', '-', 'g')` left out a match](regexp-skips-empty-matches.md) |
| wrong answer | [`REINDEX` failed on a constraint that had been dropped](reindex-outlives-its-index.md) |
| wrong answer | [A `SKIP LOCKED` subquery forgot the lookup of a row that its reader rejected](rejected-row-forgets-its-lookup.md) |
| wrong answer | [A delete still left its index entry behind, in a table whose key had been added in batches](rekeyed-table-skips-the-entry-check.md) |
| wrong answer | [After RENAME VALUE an index missed its rows, and a unique one took duplicates](renamed-label-stays-in-an-index.md) |
| wrong answer | [A new login of a renamed name space did not meet the names of a dropped one](renamed-space-and-new-login-charge-twice.md) |
| wrong answer | [A transaction that renamed a publication hid its own TRUNCATE](renaming-a-publication-hides-a-truncate.md) |
| wrong answer | [A driver's repeat after 26000 committed without its name](repeat-after-26000-loses-its-name.md) |
| wrong answer | [After `ADD COLUMN`, JDBC committed a named statement without its name, and its outcome was false](repeated-statement-loses-its-name.md) |
| wrong answer | [A portal that had been replaced still held the snapshot](replaced-portal-holds-the-snapshot.md) |
| wrong answer | [`CREATE OR REPLACE FUNCTION` broke a view, or gave it another column](replacing-a-function-renames-its-outputs.md) |
| wrong answer | [Under replay, `FOR UPDATE` could show a row as it no longer was](replay-shows-an-outdated-locked-row.md) |
| wrong answer | [Under replay, a blind addition kept its first `clock_timestamp()`](replayed-addition-keeps-an-old-clock.md) |
| wrong answer | [A one-message transaction did not name all of its locks](request-leaves-out-locks.md) |
| wrong answer | [A rerun could read a clock_timestamp() that lay above its own commit](rerun-reads-a-clock-above-its-commit.md) |
| wrong answer | [After a label was renamed, the reruns of a prepared statement failed, or stored another value](rerun-reads-an-old-label.md) |
| wrong answer | [A transaction that was run again sent its signals again](rerun-signals-again.md) |
| wrong answer | [A `RESTART` above `last_value` missed draws from the node's own block](restart-misses-cached-draws.md) |
| wrong answer | [A restore loaded another backup's rows, if the file was replaced while it ran](restore-loads-an-unchecked-file.md) |
| wrong answer | [`restore --table` brought back generated values that no query had shown](restored-table-has-other-generated-values.md) |
| wrong answer | [A resumed call's rows were described with another session's column types](resumed-call-is-described-by-another-shape.md) |
| wrong answer | [A resumed call taught a shortcut that did not fit its template](resumed-call-teaches-a-misfit-shortcut.md) |
| wrong answer | [A function that was written as RETURN read the table that its caller's search path led to](return-body-follows-the-callers-path.md) |
| wrong answer | [Another type for an interval column changed its default](retyping-an-interval-changes-its-default.md) |
| wrong answer | [After ALTER COLUMN TYPE a check let in rows that it had refused, and an index held other values](retyping-changes-what-a-check-means.md) |
| wrong answer | [`ALTER COLUMN TYPE … USING` changed the rows of a table that another had locked](rewrite-ignores-lock-table.md) |
| wrong answer | [`is_superuser` stayed on after `SET ROLE`, and `has_type_privilege` was always true](role-is-said-to-have-what-it-lacks.md) |
| wrong answer | [What a role committed after it had left its name space was called that space's](role-that-left-its-space-still-names-in-it.md) |
| wrong answer | [Numbers that had been reserved with `setval` were given again after a rollback](rollback-undoes-setval.md) |
| wrong answer | [A sequence repeated its values after an ALTER SEQUENCE was rolled back](rolled-back-alter-repeats-sequence.md) |
| wrong answer | [`(nextval('s'), 1) < (1, 2)` drew up to three numbers](row-comparison-repeats-a-call.md) |
| wrong answer | [In PL/pgSQL, an expression with a query left `ROW_COUNT` alone](row-count-after-an-expression.md) |
| wrong answer | [`ROW_COUNT` was 1 after an `EXECUTE … INTO` that had changed three rows](row-count-of-execute-into.md) |
| wrong answer | [`new := (SELECT t FROM …)` stored the whole row's text in the first column](row-is-assigned-to-first-field.md) |
| wrong answer | [`NOWAIT` found a row locked after its holder's `ROLLBACK`](row-is-locked-after-its-rollback.md) |
| wrong answer | [A row saw the `currval` or the setting of a later row](rows-made-ahead-show.md) |
| wrong answer | [A sequence gave values below its new MINVALUE](sequence-goes-below-new-minimum.md) |
| wrong answer | [A sequence was exhausted at one node while another still had values](sequence-is-exhausted-early.md) |
| wrong answer | [`set_config` accepted a role that `SET ROLE` refuses](set-config-takes-any-role.md) |
| wrong answer | [A PL/pgSQL function that returns a set gave a row too many, or too few](set-function-miscounts-its-rows.md) |
| wrong answer | [A set-returning SQL function in a select list ran whole at its first row](set-function-runs-whole.md) |
| wrong answer | [Settings were accepted, and did nothing](settings-are-ignored.md) |
| wrong answer | [A `setval` before a savepoint and a slow failure took effect late](setval-before-a-failed-savepoint-lands-late.md) |
| wrong answer | [`lastval()` gave the value of a `setval` on another sequence](setval-changes-lastval.md) |
| wrong answer | [Under replay, a `setval` from an outdated row outlasted its 40001](setval-goes-by-an-outdated-row.md) |
| wrong answer | [A setval took effect after its error, or after its lock had gone](setval-lands-after-its-error.md) |
| wrong answer | [A `setval` under `LOCK TABLE` gave a writer its own id again](setval-under-a-lock-gives-a-writer-its-own-id.md) |
| wrong answer | [`'a.b' SIMILAR TO '[[:alpha:]_]+'` was true](similar-to-loses-its-place-after-a-class.md) |
| wrong answer | [`SKIP LOCKED` left out a row whose lock had been undone, or did not exclude it](skip-locked-hides-free-row.md) |
| wrong answer | [`SKIP LOCKED` passed over a job that had been made urgent, and let write skew commit](skip-locked-reads-too-little.md) |
| wrong answer | [A slot's `restart_lsn` could lie above changes that it had yet to send](slot-restarts-above-its-changes.md) |
| wrong answer | [A link that is slow one way set a node's time, though all clocks were right](slow-link-sets-the-time.md) |
| wrong answer | [Many small things differed from PostgreSQL 15](small-differences-in-plain-sql.md) |
| wrong answer | [`tidewater.outcome` told a name space `false` of a commit in no space](space-is-told-false-of-a-giver-in-no-space.md) |
| wrong answer | [Groups that spilled were summed with another row's value](spilled-groups-sum-a-stale-volatile-key.md) |
| wrong answer | [A `STABLE` or `IMMUTABLE` function could write, through a `WITH` query](stable-function-writes-in-with.md) |
| wrong answer | [A `STABLE` trigger that a cascade fired saw what the statement had written](stable-trigger-sees-a-cascade.md) |
| wrong answer | [A `STABLE` trigger function saw the rows that its statement had written](stable-trigger-sees-its-statement.md) |
| wrong answer | [After an upgrade, a unique index on a generated column took a value that an old row now has too](stale-column-takes-a-duplicate.md) |
| wrong answer | [A later SET made a read stale, and a stale catalog took a write for a read](staleness-goes-by-a-later-set.md) |
| wrong answer | [A statement saw `transaction_read_only` as a later one had set it](statement-reads-a-later-read-only.md) |
| wrong answer | [`statement_timestamp()` was the time of the transaction](statement-timestamp-stands-still.md) |
| wrong answer | [A cascade fired the child's statement triggers once for each parent](statement-trigger-fires-for-each-parent.md) |
| wrong answer | [After `SET CONSTRAINTS` or `NOTIFY`, a first `LOCK TABLE` showed old rows](statement-without-a-snapshot-counts-as-a-query.md) |
| wrong answer | [A message that was stopped dropped a `setval` that PostgreSQL keeps](stopped-message-drops-a-setval.md) |
| wrong answer | [The `setval` of a stopped message gave out cached ids again](stopped-setval-repeats-cached-ids.md) |
| wrong answer | [A store that came back with commits beyond its epoch's cut served rows that no other site had](store-beyond-the-cut-serves.md) |
| wrong answer | [`TG_ARGV` began at 1 once it was stored in a table](stored-array-begins-at-one.md) |
| wrong answer | [Defaults, checks and USING ignored IntervalStyle](stored-expressions-ignore-interval-style.md) |
| wrong answer | [In a view or a default, `'integer'::regtype` meant a user's enum of that name](stored-regtype-takes-an-enum.md) |
| wrong answer | [A stream ignored its connection's database and settings](stream-runs-without-its-connection.md) |
| wrong answer | [`SET (a, b) = (SELECT …)` took `a` and `b` from different rows](subquery-runs-once-for-each-column.md) |
| wrong answer | [A superuser that changes its role could commit one name twice](superusers-name-stays-with-its-role.md) |
| wrong answer | [A node whose monotonic clock had stood still served reads beyond `max_staleness`](suspended-node-serves-an-old-snapshot.md) |
| wrong answer | [A table that was made from a query lacked a precision or a length](table-of-a-query-lacks-a-precision.md) |
| wrong answer | [`DISABLE TRIGGER USER` of a partitioned table switched off a partition's own triggers](table-switches-its-partitions-own-triggers.md) |
| wrong answer | [A role that got a name space forgot the names of the logins that took it](taken-role-gets-a-space-and-forgets-its-logins.md) |
| wrong answer | [The copy of a template trusted an index that had been set aside](template-trusts-a-stale-index.md) |
| wrong answer | [A one-message `setval` was dropped after 57014 or 55P03](timeout-drops-a-setval.md) |
| wrong answer | [`to_char` printed a `TM` that PostgreSQL takes for a prefix](to-char-prints-a-lone-prefix.md) |
| wrong answer | [Under replay, a locked row that the transaction had written was shown as it was](trial-sees-a-locked-row-as-it-was.md) |
| wrong answer | [A trigger named `Archive` found the children already deleted](trigger-fires-after-the-cascade.md) |
| wrong answer | [A BEFORE UPDATE OF trigger of a generated column did not fire](trigger-of-a-generated-column-does-not-fire.md) |
| wrong answer | [A failed spot check left some tables of rows in place](true-alarm-leaves-a-table-of-rows.md) |
| wrong answer | [`TRUNCATE` beside a deferred foreign key was refused for the wrong table](truncate-beside-deferred-key.md) |
| wrong answer | [A TRUNCATE went out without CASCADE and RESTART IDENTITY](truncate-loses-its-options.md) |
| wrong answer | [`TRUNCATE ONLY` of an empty table was not sent to subscribers](truncate-only-of-an-empty-table-is-not-published.md) |
| wrong answer | [A disk that came back with another epoch of the same number served rows that no other site had](twin-epochs-are-not-told-apart.md) |
| wrong answer | [JDBC's lookup of a type took a statement's name, whose outcome was then true although it had failed](type-lookup-takes-the-name.md) |
| wrong answer | [A transaction committed, or moved its snapshot, past a column that was changed and changed back](undone-change-passes.md) |
| wrong answer | [A setting such as `app.user` was unknown, and not empty, once it had been taken back](undone-setting-is-unknown.md) |
| wrong answer | [A PL/pgSQL cursor for `DELETE … RETURNING` deleted its rows, although it was never fetched](unfetched-cursor-changes-rows.md) |
| wrong answer | [A FOR UPDATE that the planner had not foreseen locked nothing](unforeseen-for-update-locks-nothing.md) |
| wrong answer | [FOR ALL TABLES published unlogged tables](unlogged-table-is-published.md) |
| wrong answer | [A `WITH` query that nothing reads wrote before the rest of its statement](unread-with-query-runs-first.md) |
| wrong answer | [A role that lacks the grant was told a `false` that did not bind the name's owner](unrelated-roles-do-not-share-a-name.md) |
| wrong answer | [A call that had committed, or might have, was reported as rolled back](unresumed-call-is-reported-as-rolled-back.md) |
| wrong answer | [An update of a key deleted or doubled a subscriber's row](update-of-a-key-is-sent-as-another-action.md) |
| wrong answer | [An UPDATE stored a row that broke a `NOT VALID` check](update-passes-a-check-that-is-not-valid.md) |
| wrong answer | [An UPDATE changed the row that its `BEFORE` statement trigger had inserted](update-sees-rows-of-its-statement-trigger.md) |
| wrong answer | [After an upgrade, an index on a function with `COLLATE "C"` missed its rows and took duplicates](upgrade-changes-a-collating-function.md) |
| wrong answer | [An upgrade made `'integer'::regtype` mean a user's enum of that name](upgrade-takes-an-enum-for-integer.md) |
| wrong answer | [An upgrade trusted an index whose function could now read more zones](upgrade-trusts-a-caught-zone.md) |
| wrong answer | [After an upgrade, an index, a generated column or a check was trusted although its expression had changed its meaning](upgrade-trusts-a-changed-expression.md) |
| wrong answer | [An upgrade trusted an index whose function now called a built-in one](upgrade-trusts-a-displaced-function.md) |
| wrong answer | [After an upgrade, a unique index took duplicates because no list named its function](upgrade-trusts-what-no-list-names.md) |
| wrong answer | [An upsert updated a row that its own function or trigger had just written](upsert-overwrites-its-functions-write.md) |
| wrong answer | [A writer whose user is no role did not hear of a new schema of its name](user-without-a-role-misses-its-new-schema.md) |
| wrong answer | [ALTER TABLE stored wrong values, or left a constraint or an index wrong](using-sees-columns-already-converted.md) |
| wrong answer | [An `INSERT` of several rows computed their defaults before their written values](values-list-draws-after-the-defaults.md) |
| wrong answer | [A view lost its rows, showed another column or failed, after a column had been added or dropped](view-follows-later-columns.md) |
| wrong answer | [A function that numbers rows gave several rows one number](volatile-function-misses-earlier-rows.md) |
| wrong answer | [An expression of a volatile `GROUP BY` key did not match its group](volatile-key-is-computed-again.md) |
| wrong answer | [A volatile function in a select list was skipped under `OFFSET`, and called inside `EXISTS`](volatile-select-list-under-offset-and-exists.md) |
| wrong answer | [A function that numbers rows gave one number to all, from a `WITH` query or a join](volatile-subquery-runs-ahead.md) |
| wrong answer | [After `ADD COLUMN`, an index on the whole row kept a deleted row's entry](whole-row-index-keeps-an-entry.md) |
| wrong answer | [A view of the whole row of an aliased join showed a column that was added later](whole-row-of-a-join-gains-a-column.md) |
| wrong answer | [A cast to a smaller integer was left out if its result was widened](widened-cast-is-left-out.md) |
| wrong answer | [A `WITH` query drew values and took advisory locks for rows that had not been read](with-query-draws-and-locks-ahead.md) |
| wrong answer | [A `WITH` query that only `RETURNING` or `ON CONFLICT` read saw its statement's own writes](with-query-sees-its-statements-writes.md) |
| wrong answer | [A write passed for a ping, and left its name to the next transaction](write-passes-for-a-ping.md) |
| wrong answer | [Writes went by a row filter that was set after them](writes-go-by-a-later-row-filter.md) |
| wrong answer | [Under `spread`, a holder that wrote its row drew before one that had only locked it](writing-holder-draws-too-early-under-spread.md) |
| wrong answer | [A node's time followed its wrong clock while another site was behind a slow link](wrong-clock-wins-beside-a-slow-link.md) |
| wrong answer | [After an upgrade, a table with no regular expression refused every write, and an index with one was still trusted](wrong-indexes-are-set-aside.md) |
| wrong answer | [Nodes with other zone files gave other answers, and a unique index took duplicates](zones-go-by-the-machine.md) |
| security | [A small request could make a commit of any size](amendments-outgrow-request.md) |
| security | [What a statement decrypted was stored on every site's disk](answers-are-stored-on-every-disk.md) |
| security | [Any role could learn the fate of another's transaction name, or forbid it](any-role-settles-anothers-name.md) |
| security | [A slow reader kept its change out of the audit log](audit-line-waits-for-a-slow-reader.md) |
| security | [A failed sync or a power loss hid a committed change from the audit log](audit-log-loses-a-change-to-its-disk.md) |
| security | [The audit log missed a change that only a rerun made](audit-misses-a-change-of-a-rerun.md) |
| security | [The audit log missed a `TRUNCATE ONLY` that only its rerun carried out](audit-misses-a-truncate-of-a-rerun.md) |
| security | [Notes for the audit log took gigabytes](audit-notes-exhaust-memory-and-disk.md) |
| security | [Names that came with no row could take every disk's reserve](bare-names-take-the-reserve.md) |
| security | [A call went on long after its cancellation](calls-ignore-timeout-and-terminate.md) |
| security | [Each cancelled request for an advisory lock left a row behind for good](cancelled-locks-leave-rows.md) |
| security | [A role that could delete a parent ran its own function as the owner of the child](cascade-lends-an-owners-rights.md) |
| security | [A role read a child's row in the error of a cascade](cascade-shows-a-hidden-row.md) |
| security | [A DO block of 130 bytes kept a processor for ever, outside any slot](caught-refusal-loops-for-ever.md) |
| security | [A client could choose any number of keys with one hash](chosen-keys-share-a-hash.md) |
| security | [Compiled functions filled a node's heap for good](compiled-functions-wedge-node.md) |
| security | [A node did not see its memory limit under version 1 of control groups](control-group-limit-ignored.md) |
| security | [The owner of a template ran a function of its own as a superuser](copy-lends-an-owners-rights.md) |
| security | [A `COPY` of 1,200 bytes took 4 GB of a node](copy-multiplies-its-input.md) |
| security | [A COPY took data from a role that may not insert](copy-without-privilege-fills-the-disk.md) |
| security | [The functions of a cursor kept a role that its own transaction had revoked](cursor-keeps-a-revoked-role.md) |
| security | [At a site that was cut off, an old password or a revoked privilege worked for as long as the cut](cut-off-site-keeps-old-rights.md) |
| security | [A deferred trigger ran with the role, the time zone or the search path of another moment](deferred-trigger-has-other-settings.md) |
| security | [A role made things in a schema without CREATE, and made them depend on a type without USAGE](definitions-skip-privileges.md) |
| security | [`DISCARD ALL` at the head of a pipeline was answered, and then taken back](discard-all-is-undone.md) |
| security | [One DO block took gigabytes, though it never ran](do-block-exhausts-memory.md) |
| security | [Dropping a table gave a revoked privilege back, and NOREPLICATION did not reach open transactions](drop-undoes-a-revocation.md) |
| security | [A dropped role was still sent notifications](dropped-role-still-listens.md) |
| security | [A dropped superuser went on getting commits as an archiver](dropped-superuser-goes-on-archiving.md) |
| security | [An error's message put a password in the node's log](error-logs-a-password.md) |
| security | [Any role could run calls as a superuser, in the arguments of `EXECUTE`](execute-argument-runs-as-superuser.md) |
| security | [Costly filters and many scans kept an adjudicator from all other commits](filters-stall-adjudicator.md) |
| security | [A role hid its statements from `log_statement` behind a flood](flood-hides-a-logged-statement.md) |
| security | [One role's flood lost another's lines of the audit log](flood-loses-anothers-audit-line.md) |
| security | [A role could still read and write a table that had been taken from it](former-owner-keeps-its-grants.md) |
| security | [`jsonb_exists_any` could not be cancelled](function-is-not-charged-as-its-operator.md) |
| security | [Strangers could take a node's processors with TLS handshakes](handshakes-take-the-processors.md) |
| security | [A role without `EXECUTE` on a function searched and sorted by its results](index-answers-without-execute.md) |
| security | [A damaged index entry could show another table's row](index-entry-leads-to-another-table.md) |
| security | [A role's large functions made each schema change stop all commits for seconds](large-catalog-stalls-cluster.md) |
| security | [One INSERT, or the readers of its changes, stopped every commit for seconds](large-commit-stalls-cluster.md) |
| security | [The functions of a loop's query kept a role that its body had revoked](loop-keeps-a-revoked-role.md) |
| security | [The functions of a loop's query kept a privilege that its body had revoked](loop-keeps-revoked-privileges.md) |
| security | [An open transaction read a revoked table through a view or a function that it made for the role that it had lost](lost-role-still-makes-definitions.md) |
| security | [A node that sent false votes could crash another](lying-peer-ends-a-node.md) |
| security | [A fellow member of a group took another's name](member-of-a-group-takes-anothers-name.md) |
| security | [One write let a transaction send notifications at any pace](notifications-beside-a-write-are-unpaced.md) |
| security | [A role read the name and the labels of an enum in a database that it could not connect to](oid-reaches-another-database.md) |
| security | [A role called a function without `EXECUTE`, by deleting a row of its own](old-index-entry-calls-without-execute.md) |
| security | [An old password got in at a node that was catching up](old-password-at-a-restarted-node.md) |
| security | [A connection made with an old password at a node that was cut off outlasted the cut](old-password-outlasts-a-cut.md) |
| security | [A few short queries stopped every long statement at a node](one-call-holds-every-slot.md) |
| security | [An open transaction went on using the rights of a former owner](open-transaction-keeps-a-former-owner.md) |
| security | [One role's temporary table made the system catalogs fail for everybody](own-table-breaks-catalogs-for-all.md) |
| security | [A role that could make no database or schema gave one away](owner-is-changed-without-create.md) |
| security | [A commit of a few kilobytes kept every reader of the changes busy for minutes](padded-commit-stalls-feed.md) |
| security | [A few added columns took gigabytes at every node, and again at each start](padded-defaults-exhaust-memory.md) |
| security | [One small row took gigabytes to stream](padded-row-exhausts-a-stream.md) |
| security | [A row of a few kilobytes took gigabytes to read, or stopped every commit](padded-row-exhausts-memory.md) |
| security | [A role called a function without `EXECUTE`, through the default of a parameter](parameter-default-calls-without-execute.md) |
| security | [One role kept all others from having a query parsed](parser-queue-stalls-node.md) |
| security | [A planted type, table or function showed a row's value, by an `EXECUTE` that did not compile](planted-type-fails-an-execute.md) |
| security | [A role that could delete a parent read the child's values, by a type that it had planted](planted-type-shows-child-rows.md) |
| security | [The owner of an enum set a superuser's sequence through a view that it had planted](planted-view-borrows-an-owners-rights.md) |
| security | [`REASSIGN OWNED` opened the heir's later tables to whom the old owner had chosen](reassign-owned-moves-default-privileges.md) |
| security | [A refresh lent the privileges of whoever ran it to the view's owner](refresh-lends-privileges.md) |
| security | [`restore --table` could fill another role's table](restore-fills-another-roles-table.md) |
| security | [A workload's result had the password of each `--metrics` URL](result-shows-the-password-of-metrics.md) |
| security | [The functions of an open cursor kept privileges that had been revoked](revocation-misses-a-cursor.md) |
| security | [An open transaction went on reading through a view whose owner had lost the table](revoke-from-view-owner-ignored.md) |
| security | [The owner of an enum could run its own code as the owner of any table that had the type](rewrite-goes-by-a-strangers-path.md) |
| security | [The owner of an enum ran a function of its own as a superuser](rewrite-lends-an-owners-rights.md) |
| security | [`set_config` with a NULL left the last value, so a pooled connection went on as its last user](set-config-ignores-null.md) |
| security | [Each `setval` of a sequence with `CYCLE` could leave a row for ever](setval-of-a-cycle-leaves-rows.md) |
| security | [The audit log took no more lines on a short disk](short-disk-stops-the-audit-log.md) |
| security | [A query of 24 KB took seconds of a processor, outside any slot](short-literals-take-seconds.md) |
| security | [The reader of a generated column became its owner, and its owner the reader](stale-column-lends-an-owners-rights.md) |
| security | [A role whose statements were logged could fill the disk](statement-log-has-no-bound.md) |
| security | [A role that could create a function became a superuser through others' views, checks, defaults and indexes](stored-expression-hijack.md) |
| security | [One role's long stored texts kept other roles' defaults and checks from being parsed](stored-texts-keep-the-parser.md) |
| security | [Suspended queries kept gigabytes of stack that no budget counted](suspended-queries-keep-their-stacks.md) |
| security | [A client's syntax errors filled the disk of a node's log](syntax-error-floods-log.md) |
| security | [A table's function called into a schema that its owner could not use](table-functions-use-the-builders-schemas.md) |
| security | [A cluster could create or empty only 16.7 million tables in its life, and one role could use them all up](table-ids-run-out-for-good.md) |
| security | [A caller's temporary enum took over a cast in a `SECURITY DEFINER` function](temporary-enum-takes-over-a-call.md) |
| security | [A role with `TEMPORARY` ran its own code with the superuser as `session_user`](tidying-runs-a-users-code.md) |
| security | [A trigger of `TRUNCATE` could crash or stall an adjudicator](trigger-of-schema-change-runs-beside-adjudicator.md) |
| security | [One short statement ended every node, and again at each restart](truncates-end-every-node.md) |
| security | [A grant that nobody asked for reached another role's names](unasked-grant-reaches-anothers-names.md) |
| security | [Any role could change what is logged, by naming a superuser for a moment](unchecked-role-sets-what-is-logged.md) |
| security | [A role with no privileges stopped every commit with a few dozen short schema changes](unmetered-grant-stops-cluster.md) |
| security | [After an upgrade, a role that could call one function could run its own code as that function's owner](upgrade-opens-definer-functions.md) |
| hang | [`member abandon` left a council that could never decide again, although two sites had every commit](abandon-ends-in-dead-council.md) |
| hang | [A site that had been abandoned and emptied was shunned again by a node that had slept through that](abandonment-is-granted-twice.md) |
| hang | [The adjudicator kept memory for every table that was ever truncated or dropped](adjudicator-keeps-memory-for-every-truncated-or-dropped-table.md) |
| hang | [nextval hung after an ALTER SEQUENCE](alter-sequence-hangs-nextval.md) |
| hang | [The archiver never reported a gap within a large commit](archiver-never-reports-lost-pieces.md) |
| hang | [A backup took a round trip for each table in each bucket of a node that was down](backup-crawls-while-a-node-is-down.md) |
| hang | [Bad rows next to each other in different sites kept every store from being repaired](bad-neighbours-block-repair.md) |
| hang | [A bad piece that the other stores have moved hides sound rows, and no store is repaired](bad-piece-that-others-have-moved.md) |
| hang | [Different bad pieces in each site kept every store from being repaired](bad-pieces-block-repair.md) |
| hang | [Statements that changed a few dozen hot rows waited for seconds, and so did everybody else](batches-starved-on-hot-rows.md) |
| hang | [After a large commit, every insert read a store for an hour](bulk-load-makes-every-insert-read-a-store-for-an-hour.md) |
| hang | [On a busy machine, copies and large reads of the change feed crawled for minutes](busy-machine-slows-copies-for-minutes.md) |
| hang | [A call could stall the adjudicator, and so every commit](call-stalled-the-adjudicator.md) |
| hang | [Calls that wrote many narrow rows stalled all commits](calls-of-many-narrow-rows-stall-all-commits.md) |
| hang | [After a split vote, every member of the council waited for another](candidates-wait-for-each-other.md) |
| hang | [Compaction filled every disk, after new rows had been refused](compaction-fills-the-disks.md) |
| hang | [On a nearly full disk, converting a store crawled](conversion-crawls-on-a-full-disk.md) |
| hang | [A store that was being rebuilt could take a small disk's last room](copy-of-rows-reserves-no-room.md) |
| hang | [Redo files that were cut at two sites stopped the cluster, though nothing was missing](cut-redo-files-stop-the-cluster.md) |
| hang | [A damaged store is not replaced while large commits go on](damaged-store-is-never-replaced-beside-large-commits.md) |
| hang | [The cluster waited for good if one log was damaged just as a new node of another site died](damaged-tail-beside-a-new-voter.md) |
| hang | [One bad byte in entries that only home had stopped the cluster until that node was restarted](decayed-tail-stops-the-seal.md) |
| hang | [Commits stopped if one site's disks filled just as another site died, although that one came back](disks-fill-as-another-site-dies.md) |
| hang | [Stores that were rebuilt from one with a slow disk took 27 s for a few rows](each-chunk-cuts-a-layer.md) |
| hang | [An emptied node returned the later the longer the cluster had run](emptied-node-replays-all-logs.md) |
| hang | [A commit that empties a partition and its table in turn stops a subscriber](emptied-partition-sends-a-key-twice.md) |
| hang | [A transaction that was rolled back for its age kept its table and advisory locks](expired-transaction-keeps-its-locks.md) |
| hang | [One fail-over had a serving cluster take up the other history of a disk that had come back](fail-over-adopts-another-history.md) |
| hang | [A node whose disk kept failing its flushes hung, and reported a dead cluster as healthy](failed-flush-freezes-node.md) |
| hang | [A failed sync ended the process while a store of format 8 was converted](failed-sync-in-a-conversion-panics.md) |
| hang | [After one failed write on ext4, a node started over for ever](failed-write-keeps-a-node-from-starting.md) |
| hang | [A table's first copy never ended if its subscriber missed the drop of its slot, and came back late](first-copy-never-ends-after-a-minute.md) |
| hang | [A table's first copy never ended if its node failed while it dropped the copy's slot](first-copy-never-ends.md) |
| hang | [A cluster that served went back an epoch, and stopped for good, when an emptied site's own disks returned](forgotten-revision-undoes-an-epoch.md) |
| hang | [Whole entries after a gap were never used, if an empty run began where they do](fragment-finds-no-place-in-an-empty-run.md) |
| hang | [A damaged log's last good entry was never used, and the cluster waited for good](fragment-is-not-placed-after-two-runs.md) |
| hang | [A node whose disk was full removed no segment of its logs](full-disk-is-not-trimmed.md) |
| hang | [A cluster whose disks were all full could not drop a table](full-disks-cannot-drop-a-table.md) |
| hang | [A site whose logs had dozens of bad entries did not serve for half a minute](gaps-are-mended-one-by-one.md) |
| hang | [Commits waited a second when they came back to a link that had been very lossy](healed-link-is-slow-to-return.md) |
| hang | [A link that had been very lossy stayed dead for some nodes after it had healed](healed-link-stays-dead.md) |
| hang | [Eight nodes waited for the adjudicator, whose neighbours had lost power first](home-shrinks-before-a-loss-is-seen-to-spread.md) |
| hang | [Cached statements keep old versions of the catalog, which no budget counts](kept-statements-keep-old-catalogs.md) |
| hang | [Large answers of reads and of small writes stalled all commits](large-answers-stall-all-commits.md) |
| hang | [A large commit that was lost on its way stopped all commits for a second a MiB](large-commit-lost-stops-all-commits.md) |
| hang | [A large commit kept a stream silent until its subscriber hung up](large-commit-silences-a-stream.md) |
| hang | [Large deletions, or loads side by side, filled every disk](large-commits-fill-every-disk.md) |
| hang | [A large commit crossed a narrow link several times](large-request-is-sent-again-and-again.md) |
| hang | [A REINDEX or a DROP INDEX changed the order in which earlier commits were sent](later-index-changes-an-earlier-commit.md) |
| hang | [After a power loss, a node refused its own log as not being the one that was vouched for](list-of-boots-outruns-control.md) |
| hang | [An advisory lock on an id that the statement had just drawn was never granted](lock-on-a-fresh-id-never-returns.md) |
| hang | [Transactions that lock, and writes that wait for them, could all stand still](lockers-and-writers-stand-still.md) |
| hang | [Transactions that read or locked megabytes of keys stalled their site](long-keys-stall-a-site.md) |
| hang | [A transaction with over 8 s of scans never got through its COMMIT while others wrote the same tables](long-transaction-rechecks-for-ever.md) |
| hang | [Around a very lossy link, the requests of one pair of nodes stood still for 5 to 9 s](lossy-link-holds-requests-for-seconds.md) |
| hang | [Log files that had been mended long before kept the cluster from coming back](mended-file-stops-a-later-seal.md) |
| hang | [A damaged log file that had long been mended came back after a power loss, and stopped the cluster](mended-segment-comes-back.md) |
| hang | [The cluster waited for ever for a damaged entry, although another site had a good copy](mending-a-log-stalls.md) |
| hang | [With two sites lost for good, only a backup was offered, although the third had every commit](most-of-a-council-cannot-be-abandoned.md) |
| hang | [A row that moved to another partition was inserted before it was deleted](moved-row-is-inserted-before-it-is-deleted.md) |
| hang | [A schema change aborted the writers of every table of that name in its database](namesake-of-a-table-aborts-its-writers.md) |
| hang | [Deleting narrow rows filled every disk, and then not even `DROP` worked](narrow-deletes-fill-the-disks.md) |
| hang | [Two good sites stalled behind the third's narrow links](narrow-home-stalls-other-sites.md) |
| hang | [A new archive never began while one node was down](new-archive-waits-for-a-node.md) |
| hang | [After a long pause a node kept asking another site for commits that its own site had](node-keeps-to-a-silent-stand-in.md) |
| hang | [With one site away, a node that had been cut off stayed behind, and its site did not serve](node-stays-behind-while-a-site-is-away.md) |
| hang | [During an upgrade, a node of 0.1.0 could not commit some writes that read the clock](old-node-cannot-store-the-clock.md) |
| hang | [A new cluster never formed if an emptied folder kept a watermark that named no cluster](old-watermark-stops-a-founding.md) |
| hang | [On disks that were over half full, one bad block stopped the writes of all sites](one-bad-block-stops-every-write.md) |
| hang | [Under spread, one slow link or one slow node of two paused every site](one-slow-link-pauses-spread.md) |
| hang | [Outvoted rows kept a store damaged for ever, even after their table was dropped](outvoted-rows-outlast-their-table.md) |
| hang | [After a power loss, eight good nodes waited for ever for the ninth](power-loss-recovery-waits-for-one-node.md) |
| hang | [After a ragged power loss, eight nodes waited for a ninth that they did not need](ragged-power-loss-leaves-eight-nodes-waiting.md) |
| hang | [The removal of a dead node waited for a second one, for history that nobody had](removal-waits-for-a-second-dead-holder.md) |
| hang | [A restart beside a site with full disks stopped all commits](restart-beside-full-site-stops-commits.md) |
| hang | [A restore never ended once its scratch folder was full](restore-hangs-on-a-full-scratch-disk.md) |
| hang | [Over narrow links, `tidewater restore` stalled the new cluster and gave up](restore-stalls-narrow-links.md) |
| hang | [With each link down one way, all nodes could stay cut off for good](ring-of-cuts-closes-before-a-relay.md) |
| hang | [Commits stopped while each of the three links was down one way](ring-of-cuts-stops-commits.md) |
| hang | [A slow upload was cut off, and a stalled transfer never ended](s3-has-the-wrong-deadlines.md) |
| hang | [A store's reply that lacked its page would end the node that had asked](scan-reply-without-a-page.md) |
| hang | [With home seconds away and other nodes restarted, nothing committed for as long as the links stayed slow](seal-is-given-up-before-a-slow-site-answers.md) |
| hang | [After a restart just behind `member abandon`, the cluster waited for the abandoned site again, and the command could not help](seal-waits-for-an-abandoned-voter.md) |
| hang | [The last site could not go on, if it had lost power just as an epoch began](segment-outruns-its-epoch.md) |
| hang | [While nodes disagreed on `adjudicators`, two epochs began every 8 s](settings-that-differ-move-the-adjudicators.md) |
| hang | [A large `UPDATE` that stored the time never committed beside readers `FOR SHARE`](sharers-starve-an-update-that-stores-the-time.md) |
| hang | [Near capacity, one silent node made every site wait, or refuse requests, until it was back](silent-node-overloads-the-adjudicator.md) |
| hang | [When a cut moved from one site to another after 23 s, commits stopped until it healed](site-lost-node-by-node-loses-its-vote.md) |
| hang | [The functions that read a slot could never pass a large commit](slot-functions-cannot-pass-a-large-commit.md) |
| hang | [A slow disk queued syncs without bound, and a fail-over waited for all of them](slow-disk-queues-syncs.md) |
| hang | [On slow disks, members of the council deposed each other, and a fail-over took up to 40 s](slow-disks-make-members-duel.md) |
| hang | [With slow disks or a slow site, a fail-over never ended](slow-disks-never-elect.md) |
| hang | [Where every disk was slow, the council could take a minute to elect a leader](slow-disks-split-the-vote.md) |
| hang | [After elections had failed for a while, a sound network took another half minute to elect anybody](split-votes-repeat.md) |
| hang | [Under `spread`, with very slow disks everywhere and a site lost, a site refused all commits](spread-stalls-on-slow-disks.md) |
| hang | [A commit of over 1 MiB got no answer for 45 s, while other large commits went on](stalled-preload-waits-for-others.md) |
| hang | [A stored `role` setting that could no longer be taken refused every statement](stored-role-locks-out.md) |
| hang | [One very lossy link made nodes give each other up, though both reached the third site](stray-pings-end-a-detour.md) |
| hang | [A stream stayed at its least rate for 40 s after its link had recovered](stream-stays-at-its-least-rate.md) |
| hang | [The cluster needed a lost site, did not say so, and refused to abandon it](stuck-council-is-not-reported.md) |
| hang | [A swap in the transaction that rebuilt its index stopped a subscriber](swap-beside-reindex-stops-a-subscriber.md) |
| hang | [An advisory lock was held by nobody, and never freed](timed-out-lock-is-orphaned.md) |
| hang | [A torn watermark made a torn write pass for damage](torn-watermark-passes-for-damage.md) |
| hang | [A write that was torn out of order, as another site was lost, made the cluster wait](torn-write-beside-a-lost-site-waits.md) |
| hang | [With all nodes up and one bad byte in one site, the cluster waited for an operator](trimmed-disk-is-taken-for-an-empty-one.md) |
| hang | [After an upgrade from format 4 or 5 with one disk emptied, the cluster waited for an operator](upgraded-standby-seems-emptied.md) |
| hang | [A site whose links all lost over 30% of their packets nearly stopped](very-lossy-site-nearly-stops.md) |
| hang | [On a slow disk, a vote in the council waited until every earlier revision had been saved](vote-waits-for-outdated-revisions.md) |
| hang | [While every disk took 1.5 s to sync, no node took commits](watermark-stops-very-slow-disks.md) |
| hang | [The rows and parameters in requests stalled all commits](wide-requests-stall-all-commits.md) |
| hang | [One very wide row made scans of other rows slow, or fail](wide-row-slows-other-scans.md) |
| hang | [Behind a narrow link, a wiped site never got past a large commit](wiped-site-never-passes-a-large-commit.md) |
| hang | [The cluster waited for good if a power loss left a hole in the last write of two sites](write-torn-out-of-order-stops-the-seal.md) |
| promise | [When all disks were slow, the adjudicator kept moving](adjudicator-runs-from-slow-disk-to-slow-disk.md) |
| promise | [One-message transactions that had been let into a line got 53000 after 6 to 8 s, beside a slow retry or many writers](admitted-line-is-held-up.md) |
| promise | [A request that had waited for an advisory lock was answered only after 14 s when the cluster stalled](advisory-lock-answers-late-in-a-stall.md) |
| promise | [A request that had lost most of its time to a stall was answered after more than 10 s](answer-comes-late-after-a-stall.md) |
| promise | [A hand-off's backlog cost clients their locks](backlog-takes-reasserted-locks.md) |
| promise | [A backup gave up if other nodes restarted while it ran](backup-gives-up-after-restarts.md) |
| promise | [A bad block among old versions kept a store from moving any large commit](bad-block-stops-the-move-of-large-commits.md) |
| promise | [A parameter that its type could not read was refused at `Execute`, and not at `Bind`](bad-parameter-passes-bind.md) |
| promise | [One second of slow syncs refused a drain, and failed `/readyz`](bad-second-refuses-a-drain.md) |
| promise | [The ballast kept no room on a file system that only pretends to allocate](ballast-is-only-pretended.md) |
| promise | [The ballast of a lab's nodes took their shared disk](ballast-of-a-lab-takes-a-shared-disk.md) |
| promise | [Ballast took a disk below its reserve](ballast-takes-all-that-is-spare.md) |
| promise | [A binary array of an enum from another server got 42804](binary-enum-array-of-another-server.md) |
| promise | [While a store was lost or slow, a scan for a few rows took its site seconds](borrowed-scan-takes-seconds.md) |
| promise | [A foreign key could not use a unique index on `((a))`](bracketed-column-is-an-expression.md) |
| promise | [A large `UPDATE` or `MERGE` kept all its rows in memory](bulk-update-keeps-all-its-rows.md) |
| promise | [Large bursts of datagrams overflowed a router's shallow queue](bursts-overflow-a-shallow-queue.md) |
| promise | [On a busy machine, and with no fault, an epoch ended for "links that are too narrow or too slow"](busy-machine-is-taken-for-narrow-links.md) |
| promise | [JDBC's `{? = call f(?)}` got 42883 for every function](callable-statement-finds-no-function.md) |
| promise | [Calls that were sent ahead did not count against the standby's bound](calls-sent-ahead-have-no-bound.md) |
| promise | [A cancel request that reached another node was dropped](cancel-at-another-node-is-lost.md) |
| promise | [A cancel waited for the rows that the clients' loop had sent for](cancel-waits-for-the-loops-rows.md) |
| promise | [The writes of a cancelled large commit stayed in memory, and went on crossing the links](cancelled-preload-goes-on.md) |
| promise | [`tidewater certs` replaced the authority's only key](certs-overwrites-the-authoritys-key.md) |
| promise | [In a line of nearly a minute, a retry that began with another statement could need a sixth try](changed-retry-needs-a-sixth-try.md) |
| promise | [Changes of two commits can have the same LSN](changes-share-a-position.md) |
| promise | [`tidewater.changes` could take over 10 s while other large messages arrived slowly](changes-wait-for-other-messages.md) |
| promise | [Claims of a sequence's values put off their statement's answer](claims-outlast-their-statement.md) |
| promise | [`clock_timestamp()` lost its order while timestamps were far from the wall clocks](clock-loses-its-order-while-timestamps-are-astray.md) |
| promise | [`clock_timestamp()` runs back after a rerun whose `now()` came from a gateway that is far ahead](clock-of-a-rerun-is-not-above-the-last.md) |
| promise | [The comparison of copies read through the cache](comparison-fills-the-cache.md) |
| promise | [The comparison of copies never ends its pass beside a table that grows fast](comparison-of-copies-stops-beside-a-growing-table.md) |
| promise | [A statement with a huge expression could not be cancelled for 7 to 10 s](compiling-cannot-be-cancelled.md) |
| promise | [Rows are copied between sites at a few MB a second](copies-between-sites-are-slow.md) |
| promise | [The dump of a table whose columns are all generated did not load](copy-into-generated-columns-alone.md) |
| promise | [The rows of a dropped table could stay on disk for good after a repair](copy-keeps-dropped-tables.md) |
| promise | [Two unread calls and an arbiter were refused, and two commands passed in a pipeline](corners-of-refusals.md) |
| promise | [Near the end of a range, one of many callers waited 14 to 17 s for `nextval`](crowd-waits-near-a-sequences-end.md) |
| promise | [`SKIP LOCKED` behind a cursor gave a row that another transaction had locked](cursor-takes-a-locked-row.md) |
| promise | [A cut that moved to another site paused commits for over 3 s](cut-that-moves-pauses-too-long.md) |
| promise | [An index that was made during an upgrade stopped the writes of 0.1.0](definition-blocks-the-way-back.md) |
| promise | [On a busy machine, a long and dense statement was refused as too complex](dense-text-is-refused-on-a-busy-machine.md) |
| promise | [`tidewater dev` could fail to start with "address already in use"](dev-lost-its-ports.md) |
| promise | [After `DISCARD ALL`, the connection's own next transaction could get 40001](discard-aborts-the-next-transaction.md) |
| promise | [A one-message transaction with `DISCARD SEQUENCES` after a write could get 40001](discard-sequences-gets-40001.md) |
| promise | [Transactions that each took one advisory lock met a deadlock](discarded-run-keeps-an-advisory-lock.md) |
| promise | [A signal, or a `false` of `tidewater.outcome`, stood although its run was thrown away](discarded-run-leaves-its-signal.md) |
| promise | [The docs promised rows that a rewrite hides from subscribers](docs-promise-rows-of-a-rewritten-table.md) |
| promise | [`member drain` could print "512 of the 256 buckets"](drain-counts-buckets-twice.md) |
| promise | [`DROP SCHEMA pg_temp CASCADE` ended the connection](drop-of-pg-temp-ends-the-connection.md) |
| promise | [`DROP OWNED` and `REASSIGN OWNED` were refused to a role's members](drop-owned-needs-a-superuser.md) |
| promise | [A dump did not say that default privileges need their schema](dump-forgets-the-schema-of-default-privileges.md) |
| promise | [`pg_restore --jobs` left a table empty, or out of its publication](dump-forgets-what-a-publication-depends-on.md) |
| promise | [The dump of a default with a cast through `bit(n)` was a syntax error](dump-of-a-cast-through-bit-does-not-load.md) |
| promise | [The memberships that `pg_dumpall` wrote did not load](dump-of-a-membership-does-not-load.md) |
| promise | [The rows of a table with a regclass column did not load from its dump](dump-of-a-regclass-does-not-load.md) |
| promise | [A dump that has a call with `VARIADIC` does not load](dump-with-variadic-does-not-load.md) |
| promise | [A writer that meets two locked tables can wait for over 10 s](each-table-lock-starts-the-time-anew.md) |
| promise | [A migration of empty tables took gigabytes](empty-schema-takes-gigabytes.md) |
| promise | [A backup to S3 was lost to one passing error, or was denied though it was stored](end-of-an-upload-is-misjudged.md) |
| promise | [A node lost its roles for being slow, although its neighbours were nearly as slow](equally-busy-node-is-taken-for-a-straggler.md) |
| promise | [`IDENTIFY_SYSTEM` gave every cluster the same id](every-cluster-has-one-system-id.md) |
| promise | [Names and tombstones expired more slowly than they came](expiry-falls-behind.md) |
| promise | [A fail-over waits for a site that catches up over a narrow link](fail-over-waits-for-a-copy.md) |
| promise | [A transaction that failed to begin kept its memory and its scratch file](failed-begin-keeps-its-scratch-file.md) |
| promise | [One failed `statfs` had a sound store rebuilt](failed-statfs-condemns-a-store.md) |
| promise | [A failed sync of a large table was taken for damage](failed-sync-of-a-table-is-called-damage.md) |
| promise | [Any role could raise a false alarm that emptied the tables of rows](false-alarm-empties-the-tables-of-rows.md) |
| promise | [Near peak, a fault keeps clients waiting for longer than is promised](fault-near-peak-leaves-a-backlog.md) |
| promise | [After a restart, a read of many large commits from the change feed takes over 10 s](feed-fetches-pieces-one-commit-at-a-time.md) |
| promise | [During a fault, `tidewater.changes` took 12 s to answer](feed-waits-past-its-deadline.md) |
| promise | [A one-message transaction that fetched an enum got 40001](fetch-of-an-enum-opens-its-transaction.md) |
| promise | [A few clients that retry made all others wait for seconds](few-retriers-make-all-queue.md) |
| promise | [A table with a complete filter was scanned again each hour](filter-is-scanned-again-each-hour.md) |
| promise | [The filters of several busy tables are given up, though their keys rise](filters-of-several-tables-are-given-up.md) |
| promise | [`upgrade finalize` said that it was refused, and the format rose](finalize-is-called-refused.md) |
| promise | [Finalizing an upgrade stopped the writes of ordinary tables](finalizing-stops-writes-for-a-word.md) |
| promise | [The first FOR UPDATE after an idle minute got 40001 if the adjudicator moved just then](first-reservation-is-lost-in-a-move.md) |
| promise | [A pool's first transactions give way to its own logins](first-transactions-give-way-to-logins.md) |
| promise | [A statement with a `Flush` before its `Sync` got 40001 at some sizes](flush-at-the-end-of-a-read.md) |
| promise | [FOR UPDATE of the head of a queue starves the far site](for-update-of-a-queues-head-starves-the-far-site.md) |
| promise | [An adjudicator that its misses keep full hardly loads its rows](full-adjudicator-stays-cold.md) |
| promise | [A transaction that had written only 100,000 rows got 54000](full-commit-cannot-change-its-rows.md) |
| promise | [A function or a DO block could not create a temporary table](function-cannot-create-a-temporary-table.md) |
| promise | [Names that PostgreSQL 15 allows were syntax errors](grammar-of-17.md) |
| promise | [Groups that grow did not spill, and unread groups kept their memory and files](groups-that-grow-do-not-spill.md) |
| promise | [A guard row that a trigger of TRUNCATE locked did not show its last holder's writes](guard-locked-one-by-one-is-blind.md) |
| promise | [A hand-off made a row's writers wait for an idle client twice](hand-off-renews-an-idle-lease.md) |
| promise | [A flood of TLS handshakes from many addresses kept most new clients out](handshake-flood-keeps-clients-out.md) |
| promise | [SIGHUP ended a node, and so did a closed log](hang-up-kills-a-node.md) |
| promise | [A queue of heavy transactions sent all light calls back to the gateways](heavy-queue-sends-light-calls-away.md) |
| promise | [An emptied site took over a minute to be healthy again](history-comes-back-slowly.md) |
| promise | [A hostile client's large commits took the others' p99 past 300 ms](hostile-client-delays-others.md) |
| promise | [A pool on a hot row was refused if its answers were large](hot-row-with-large-answers-is-refused.md) |
| promise | [A hung disk was not left for one that had just recovered](hung-disk-waits-for-a-trusted-one.md) |
| promise | [FOR UPDATE waited for seconds for a row that nobody held or wanted](idle-row-is-locked.md) |
| promise | [A statement that changed nothing kept a new cluster from being restored into](idle-schema-change-blocks-a-restore.md) |
| promise | [An index with `WHERE t = 'log'::regclass` was refused](index-refuses-a-regclass-literal.md) |
| promise | [A commit of 100,000 rows with many indexes delays all others by seconds](indexed-commit-delays-others.md) |
| promise | [Under `spread`, insertions that stored `clock_timestamp()` waited for each other](inserts-of-the-clock-wait-for-each-other.md) |
| promise | [JDBC's `getSQLKeywords` failed](jdbc-keywords-fail.md) |
| promise | [Writers of a hot row waited for round trips in which nobody used it](kept-turn-stops-writers.md) |
| promise | [`RENAME VALUE` missed a label that an array spelt with a backslash](label-with-a-backslash-is-not-renamed.md) |
| promise | [The overlap of two arrays of 40,000 numbers was refused with 54000](large-arrays-cannot-be-compared.md) |
| promise | [A large backup failed at its end where parts must have one size](large-backup-has-parts-of-two-sizes.md) |
| promise | [A client that began with FOR UPDATE, and committed some MiB within a second, got 40001](large-commit-loses-its-turn.md) |
| promise | [A large commit paused the others for as long as it took to cross the links](large-commit-pauses-narrow-links.md) |
| promise | [A large commit whose pieces take over 4 s to send can lose every retry](large-commit-that-sends-for-over-4-s-loses-every-retry.md) |
| promise | [Before an upgrade was finalized, a short disk refused a `DELETE` that it had room for](large-delete-is-refused-before-finalizing.md) |
| promise | [The retry of a large commit reserved a hot row that it only added to](large-retry-reserves-a-hot-total.md) |
| promise | [A large transaction does not lock a row that it has inserted](large-transaction-does-not-lock-its-new-row.md) |
| promise | [A large transaction's undone writes still counted as writes](large-transaction-keeps-undone-writes.md) |
| promise | [A large commit that waits for a lock holds up other large commits](large-waiter-keeps-its-quota.md) |
| promise | [While an index was built, a large update of its column kept failing](large-writer-loses-to-every-batch.md) |
| promise | [A cancel request that came after a Flush failed the next statement](late-cancel-hits-the-next-statement.md) |
| promise | [A statement whose wait in line ended late was answered after 10.26 s](late-grant-gets-a-whole-grace.md) |
| promise | [A failed message's `setval` that goes back got 40001, or was dropped](late-setval-is-refused-or-dropped.md) |
| promise | [Row locks were lost in a planned move if their node's word came late](late-word-loses-row-locks.md) |
| promise | [After a planned move, one late node kept every row from being locked for 2.5 s](late-word-of-one-lock-holds-up-all.md) |
| promise | [Writes to scratch files got slower for as long as a node ran](ledger-keeps-every-scratch-write.md) |
| promise | [A one-message transaction that takes turns can get 53000 after 6 to 8 s](line-slows-and-refuses-late.md) |
| promise | [A one-message transaction went past the holder of a row that it locked and also wrote](lock-of-a-written-row-is-not-taken.md) |
| promise | [At a site that was cut off, `pg_advisory_lock` heeded a cancel only after 3.5 s](lock-request-ignores-a-cancel.md) |
| promise | [A lock's timeout reached a simulated client as an internal error](lock-timeout-loses-its-code.md) |
| promise | [Under a short `lock_timeout`, `SKIP LOCKED` and `NOWAIT` got 57P03 from a node that was well](lock-timeout-refuses-skip-locked.md) |
| promise | [On very slow disks, a call that has an exception handler and waits for a lock can be answered after 16 s](lock-timeout-with-a-handler-starts-the-time-anew.md) |
| promise | [A lock wait after a savepoint ended with 57P03 at a healthy node](lock-wait-after-a-savepoint-says-catching-up.md) |
| promise | [55P03 came just under 10 s on a node whose clock runs fast](lock-wait-ends-early-on-a-fast-clock.md) |
| promise | [A statement that had waited for an advisory lock was then refused as overload](lock-wait-ends-in-a-refusal.md) |
| promise | [A statement that took one advisory lock after another outlasted its statement_timeout](locks-restart-statement-timeout.md) |
| promise | [A login got 40001 at a node that was starting](login-gets-40001-at-a-starting-node.md) |
| promise | [A long `DO` block could stop its whole node for most of a second](long-block-stops-its-node.md) |
| promise | [After a site was emptied, status took minutes to say healthy](long-history-delays-healthy.md) |
| promise | [Very slow retries had the writers of a whole table refused, and those of one row three times in four](long-lease-refuses-writers.md) |
| promise | [A few very slow connections had a row all of the time, if its other writers began with FOR UPDATE](long-leases-starve-lockers.md) |
| promise | [A long one-message read got 40001](long-read-gets-40001.md) |
| promise | [A read of a table that was not one block was called corrupt](long-read-is-taken-for-damage.md) |
| promise | [Long statements that made garbage kept a node from reading its network](long-statements-keep-a-node-from-its-network.md) |
| promise | [A loop's body could not truncate, alter or comment on a table that its query's functions use](loop-cannot-alter-what-its-functions-use.md) |
| promise | [A loop over a table could no longer grant on it, or create a table that refers to it](loop-cannot-grant.md) |
| promise | [The index builds and temporary tables of a lost node stayed behind for good](lost-node-leaves-builds-and-temporary-tables.md) |
| promise | [A node that was lost with a transaction open kept every store from freeing room](lost-node-pins-disk.md) |
| promise | [A run that was thrown away forbade a name, if it went on to a signal or asked after many](lost-run-forbids-a-name-before-an-act.md) |
| promise | [Many large commits that fill a link stall all commits, or leave a site behind](many-large-commits-stall-narrow-links.md) |
| promise | [A loss of power while a node started could leave its store without a manifest](marker-outlasts-its-manifest.md) |
| promise | [A node that moves before its host name does keeps the cluster degraded](moved-host-keeps-the-cluster-degraded-for-good.md) |
| promise | [A few odd statements were refused that PostgreSQL runs, or run that it refuses](mutants-differ-from-postgres.md) |
| promise | [A name listed every role of its space](name-lists-every-role-of-its-space.md) |
| promise | [A statement that asked after ten names very often got 53000 every time](name-that-is-asked-often-counts-each-time.md) |
| promise | [A new archive began within a large commit whose first pieces were gone](new-archive-begins-within-a-large-commit.md) |
| promise | [A new archive vouched for a backup that it could not roll forward](new-archive-vouches-for-a-foreign-backup.md) |
| promise | [The dump of a table that names itself in a `regclass` default did not load](new-table-cannot-name-itself.md) |
| promise | [A new node ran a trigger that nodes of 0.1.0 could not](new-trigger-stops-the-old-releases-writes.md) |
| promise | [A backup of format 10 was restored into a cluster that could still go back to 0.1.0](newer-backup-enters-an-unfinalized-cluster.md) |
| promise | [No node passed `/readyz` while the only good disks were in a drained site](no-node-is-ready-beside-a-drained-site.md) |
| promise | [After an upgrade, a table with `COLLATE` on a number in a check or an index took no writes](old-collate-of-a-number.md) |
| promise | [A restarted node served although the only store of its site was old, if that store was damaged too](old-damaged-store-makes-site-whole.md) |
| promise | [A node on its own disk never rejoins once all its peers have been replaced](old-disk-never-rejoins-once-its-peers-are-replaced.md) |
| promise | [A transaction that locked its one row first got 40001](old-place-aborts-for-update.md) |
| promise | [One full disk stopped all writes if stores took over half of the others](one-full-disk-stops-writes-beside-half-full-ones.md) |
| promise | [If only one node had a good disk, all others failed `/readyz`](one-good-disk-gets-every-client.md) |
| promise | [A one-message transaction that was opened early got 40001](one-message-is-opened-early.md) |
| promise | [One short disk slowed the large commits of every site](one-short-disk-slows-every-large-commit.md) |
| promise | [`ALTER TABLE ONLY` could not drop a partitioned table's primary key](only-left-a-partitions-primary-key.md) |
| promise | [A store with many outvoted ranges in one bucket takes minutes to be rebuilt](outvoted-ranges-cost-a-round-trip-each.md) |
| promise | [Reservations of many overlapping scans slowed every write to their table](overlapping-spans-slow-writes.md) |
| promise | [The adjudicator leaves a machine for the waits that its own role causes](own-role-is-taken-for-starvation.md) |
| promise | [`pg_restore --jobs` leaves materialized views unpopulated](parallel-restore-leaves-materialized-views-unpopulated.md) |
| promise | [`pg_restore --jobs` leaves partitions empty](parallel-restore-leaves-partitions-empty.md) |
| promise | [`pg_restore --jobs` got 40001 for most tables, and left them empty](parallel-restore-leaves-tables-empty.md) |
| promise | [`pg_restore --jobs` leaves a published table without its primary key](parallel-restore-loses-the-key-of-a-published-table.md) |
| promise | [Some passwords were accepted, and then could not log in](password-cannot-log-in.md) |
| promise | [After a fail-over of just over a second, pools left good connections idle](pause-makes-every-node-unready.md) |
| promise | [A node that woke from a pause closed the connections that held advisory locks](paused-node-drops-lock-holders.md) |
| promise | [Reading a large commit's pieces was not charged to the role](pieces-escape-the-readers-share.md) |
| promise | [`tidewater.changes` gave an internal error for a large commit whose epoch had just been forgotten](pieces-of-a-forgotten-epoch-give-an-internal-error.md) |
| promise | [In a planned move of the adjudicator, the third site's requests sometimes waited for one more round trip](planned-move-outruns-requests-sent-ahead.md) |
| promise | [A stream behind a policer took its losses for noise, and flooded the link](policer-is-taken-for-noise.md) |
| promise | [Polls of a queue walk all its deleted rows behind a live one, and can cause fail-overs](polls-behind-a-failed-job-cause-fail-overs.md) |
| promise | [The adjudicator kept threads at work that mostly spoiled each other's attempts](postponed-calls-count-as-a-gain.md) |
| promise | [A procedure that had committed was told that it could be sent again](procedure-refused-halfway.md) |
| promise | [After `SET TRANSACTION READ ONLY`, a cursor whose function uses `EXECUTE` got 25006](read-only-refuses-an-open-cursor.md) |
| promise | [A `READ ONLY` transaction could not write a temporary table](read-only-refuses-temporary-tables.md) |
| promise | [A subscriber or an archiver that was away for a minute at peak had to begin anew](reader-is-lost-in-a-minute.md) |
| promise | [Readers of one wide row took a node to six times its limit of memory](readers-of-a-wide-row-pass-the-memory-limit.md) |
| promise | [At a site whose disks are all full, reads of a table take seconds after a large commit to it](reads-wait-for-a-link-on-a-full-disk.md) |
| promise | [`/readyz` passes on a node whose disk is slow](readyz-passes-on-a-slow-disk.md) |
| promise | [A third of many clients got 53000 from `nextval`, while a sequence still had recalled values](recalled-values-are-refused-to-a-crowd.md) |
| promise | [After a long transaction, the room of deleted rows came back late](reclaimer-rests-for-its-waits.md) |
| promise | [53000 came after 8 s in line, and not at the door](refusal-53000-comes-late.md) |
| promise | [A large commit on a lossy link can be refused only after 15 s](refusal-after-a-preload-comes-late.md) |
| promise | [Every commit that a long lease had had refused stayed in the adjudicator's memory until that ended](refused-commits-stay-in-memory.md) |
| promise | [A large statement got 54000 for memory that others had taken](refused-for-anothers-heap.md) |
| promise | [`format` and `array_to_string` were charged far less than they took](repeated-text-is-undercharged.md) |
| promise | [Replacing disks one by one lost a slot that the logs were waiting for](replaced-disks-lose-a-slot.md) |
| promise | [A machine that had been replaced kept its successor out of the cluster when it was switched on](replaced-machine-unseats-its-successor.md) |
| promise | [An emptied site began to serve with scans that took seconds](replay-piles-up-links.md) |
| promise | [Under replay, the UPDATE of a locked row that had changed got 40001](replay-refuses-the-update-of-a-locked-row.md) |
| promise | [A report that scanned a busy table and wrote one row stopped all its writers for seconds](report-stops-all-fares.md) |
| promise | [A one-message `SKIP LOCKED` or `NOWAIT` took a row that an open transaction had locked](rerun-takes-a-locked-row.md) |
| promise | [A transaction that locked one row was told of a deadlock, beside a client that did not retry](reservation-closes-a-deadlock.md) |
| promise | [A node that was slow to measure its disk dropped the logs that it had kept for a slot](restart-loses-a-slot.md) |
| promise | [A restore stopped at a name that was `false` on both sides](restore-refuses-the-same-false.md) |
| promise | [A table that was written to during its restore was given out as whole](restored-table-lacked-deleted-rows.md) |
| promise | [Clients that retry were never refused for a long queue at one core](retriers-pass-the-bound-on-a-queue.md) |
| promise | [A far site's retries for the oldest row of a queue lose for ever](retries-for-the-oldest-row-lose-for-ever.md) |
| promise | [In a line of over 55 s, a retry that begins otherwise, and sends its write and its COMMIT together, could need a sixth try](retry-that-commits-at-once-needs-a-sixth-try.md) |
| promise | [If a line of over 53 s forms all at once, a retry that begins otherwise can need a sixth try](retry-that-passes-an-early-turn-needs-a-sixth-try.md) |
| promise | [At `REPEATABLE READ`, a retry widens its reservation by one partition a try](retry-widens-one-partition-a-try.md) |
| promise | [A retry that locked nothing had its snapshot moved](retry-without-a-lock-moves-its-snapshot.md) |
| promise | [Clients that came back to a node were held in line as a surge](returning-clients-count-as-a-surge.md) |
| promise | [`RETURNING 1` needed `SELECT` on its table](returning-needs-select.md) |
| promise | [`RETURNING tableoid` needed no `SELECT` on its table](returning-tableoid-needs-no-select.md) |
| promise | [The adjudicator's role went to nodes without rows](roles-go-to-cold-nodes.md) |
| promise | [Roles moved again and again among disks that were all slow](roles-move-among-equally-slow-disks.md) |
| promise | [On busy hosts, nodes are judged slow, and roles move with no fault](roles-move-on-busy-hosts.md) |
| promise | [On a short disk, the room of deleted rows took five minutes to come back](room-of-deleted-rows-returns-in-slow-steps.md) |
| promise | [A running `max` of text took forty times as long](running-max-of-text-is-slow.md) |
| promise | [A scan of wide rows failed at a healthy node while its neighbour was down](scan-fails-while-a-node-is-down.md) |
| promise | [A new adjudicator's scan loses the rows that it reads too early](scan-loses-rows-from-before-its-table.md) |
| promise | [A transaction whose scans take longer than the commit logs keep anything gets 54000 while others write its tables](scans-outlast-the-logs.md) |
| promise | [Schema changes cost a client its fifth try, and a one-message transaction its answer](schema-changes-use-up-tries.md) |
| promise | [A schema's owner could not drop another role's table in it](schema-owner-cannot-drop.md) |
| promise | [One `strpos` in a call kept the adjudicator for 125 ms, as often as it was sent](search-in-a-call-stops-the-adjudicator.md) |
| promise | [A second loss of the adjudicator met a successor with no rows](second-loss-meets-a-cold-successor.md) |
| promise | [A node whose disk was at its reserve fetched and trimmed the same logs again and again](short-disk-fetches-and-trims-in-turn.md) |
| promise | [A sum of 1,000 rows counted as a read of over 10,000](short-sum-counts-as-a-large-read.md) |
| promise | [One client's short `statement_timeout` sent its neighbours' reads to a further store](short-timeout-reroutes-others-reads.md) |
| promise | [A held signal was sent after a second of work](signal-is-sent-for-mere-work.md) |
| promise | [Under a heavy load, `site drain` and `site prefer` gave up before the adjudicator moved](site-commands-give-up-before-the-move.md) |
| promise | [A quick transaction that began with `SKIP LOCKED` got 40001, with no fault in force](skip-locked-got-a-conflict.md) |
| promise | [SKIP LOCKED on a nearly empty queue takes seconds at the far site, and can fail](skip-locked-waits-and-fails-at-the-far-site.md) |
| promise | [A slow client that wanted one row kept all of a table's writers waiting for seconds](slow-client-reserves-a-whole-table.md) |
| promise | [A crowd of calls of `to_char` kept all others waiting for a second](slow-formats-pass-as-cheap.md) |
| promise | [A row that nobody wanted kept its writers waiting for 2.5 s](slow-lease-goes-to-another-transaction.md) |
| promise | [`clock_timestamp()` ran back after a slow link had led a gateway's time ahead](slow-link-leads-time-ahead.md) |
| promise | [A very slow retry locked its rows ahead of its advisory lock](slow-retry-locks-rows-before-its-first-lock.md) |
| promise | [Short scans that turned out slow kept a node's own cores from running](slow-short-scans-starve-the-cores.md) |
| promise | [Clients of a slow site kept a row from all other sites](slow-site-holds-up-writers.md) |
| promise | [A node that was cut from one site went round through a site that was seconds away](slow-third-site-as-relay.md) |
| promise | [A transaction of 2 s never committed on a busy row](slow-transaction-never-commits.md) |
| promise | [The clients of a node that was slower than its neighbours never won a busy row](slower-node-never-wins-a-busy-row.md) |
| promise | [On a small disk that was nearly full, one role's updates had everybody's refused](small-disk-loses-its-reserve.md) |
| promise | [A migration of 300 busy rows was refused for reading over 10,000, and no large busy table could be rewritten](small-migration-is-refused-as-a-large-read.md) |
| promise | [Small writes starved behind large commits that took turns](small-writes-starve-behind-large-commits.md) |
| promise | [With old logs in two sites the cluster waited for good, and status spoke of a fail-over](spoiled-sites-pass-for-a-fail-over.md) |
| promise | [No commit that read a setting or matched a pattern was spot-checked](spot-checks-leave-out-settings-and-patterns.md) |
| promise | [Under spread, a busy application's waits grew for as long as a fault lasted](spread-backlog-grows-in-a-fault.md) |
| promise | [After an upgrade, `ADD PRIMARY KEY` always got 55006 on a table with an index that had been set aside](stale-index-blocks-a-primary-key.md) |
| promise | [FOR UPDATE got 55P03 after 9 s, when the cluster had stalled](stall-in-a-lock-queue-blamed-on-rivals.md) |
| promise | [A subscriber that stalled within a large row ended the streams of others, and kept its slot](stalled-subscriber-ends-other-streams.md) |
| promise | [A standby with few rows did not get its place back](standby-with-few-rows-stays-displaced.md) |
| promise | [A call's `start_ts` could follow a commit that saw a later clock](start-of-a-call-can-follow-its-clock.md) |
| promise | [A node that is starved of processors keeps its roles, unless its neighbours are busy and well served](starved-node-keeps-its-roles.md) |
| promise | [A statement that met a stall was answered after more than 10 s](statement-has-several-deadlines.md) |
| promise | [Short statements got 57014 if a later one in their message took an advisory or table lock](statements-share-a-timeout-before-a-lock.md) |
| promise | [Status said that the cluster would survive a loss, and it did not](status-would-survive-is-false.md) |
| promise | [A subquery could not use the view's column by which its query grouped](subquery-cannot-use-a-grouped-column-of-a-view.md) |
| promise | [A subquery failed on a row that its reader leaves out](subquery-fails-on-rows-that-are-left-out.md) |
| promise | [A commit that passed a unique value from one row to another stopped a subscriber for good](swap-stops-a-subscriber.md) |
| promise | [A role that may insert could fill every disk](tables-have-no-quota.md) |
| promise | [Temporary tables aborted an upgrade's audit, and all tenants' writes were then refused](temporary-tables-abort-the-audit.md) |
| promise | [The temporary tables of closed connections pile up](temporary-tables-of-closed-connections-pile-up.md) |
| promise | [Transactions whose keys follow from a hot row waited for seconds, once threads decided them](threads-starve-keys-that-follow-a-hot-row.md) |
| promise | [Beside long statements, a node's timers could wait for a whole collection](timers-wait-for-the-collector.md) |
| promise | [One TRUNCATE could go out as two, which stopped a subscriber for good](truncation-goes-out-in-two.md) |
| promise | [On disks with uneven syncs, a commit of a megabyte takes seconds](uneven-syncs-close-the-window-of-pieces.md) |
| promise | [A call that no row reached was not refused without `EXECUTE`](unreached-call-needs-no-execute.md) |
| promise | [A sound store was set aside because the node was not permitted to read one of its files](unreadable-table-sets-the-store-aside.md) |
| promise | [A query got 42501 for a function in a view's column that it did not use](unused-view-column-needs-execute.md) |
| promise | [An `UPDATE` of keys that chose its rows by a long list took quadratic time](update-by-a-list-passes-its-own-writes.md) |
| promise | [On a nearly full disk, one role's updates had everybody's refused](updates-take-the-reserve.md) |
| promise | [After an upgrade, the dump of a `regclass` column's default did not load](upgraded-dump-does-not-load.md) |
| promise | [An interactive transaction of over 4 s never committed on a row that others kept writing](very-slow-transaction-never-commits.md) |
| promise | [A view could call a function that 0.1.0 lacks, before the upgrade was finalized](view-calls-a-function-of-the-next-format.md) |
| promise | [`FOR UPDATE` of a view asked for the caller's privilege on its table](view-lock-asks-the-wrong-role.md) |
| promise | [A vote's direct write could stall its node for half a second](vote-sleeps-in-a-raw-system-call.md) |
| promise | [With several adjudicators, the cluster could wait for a site and not say so](wait-for-another-log-is-not-reported.md) |
| promise | [A commit that has been in line then waits for room, beyond its 10 s](wait-for-room-outlasts-the-deadline.md) |
| promise | [A retry that has a lock could have its snapshot moved at a plain statement](wary-retry-moves-its-snapshot-between-locks.md) |
| promise | [A removal that was taken back during a cut happened when the cut healed](withdrawn-removal-comes-back.md) |
| promise | [Some built-in functions took far longer than they were charged](work-is-underestimated.md) |
| promise | [Deletions and loads that fitted were refused for room](work-that-fits-is-refused-for-room.md) |
| promise | [A retry's write and its COMMIT, sent in one request, could wait in line for 17 s](write-and-commit-wait-twice.md) |
| promise | [A write of several rows waited for one lock holder after another, and got 53000](write-waits-behind-chain-of-locks.md) |
| promise | [With no fault, a writer got ahead of a FOR UPDATE, which then got 40001](writer-passes-a-reservation.md) |
| promise | [Writers of hot rows waited half a second more than others after a hand-off](writer-waits-for-a-reservation-that-has-ended.md) |
| promise | [After a power loss, a few wrong clocks that started first put the whole cluster's time off](wrong-clocks-that-start-first-set-the-time.md) |
| test | [After an overload the audit of `batches` failed, though the data was right](audit-meets-late-commits.md) |
| test | [The check blamed `clock_timestamp()` for following clocks that were set right](check-blames-clocks-that-are-set-right.md) |
| test | [`tidewater check` did not judge row locks for 30 s after any fault](check-excuses-locks-after-a-fault.md) |
| test | [A run that fell behind still printed its offered rate as commits a second](commits-a-second-was-the-offered-rate.md) |
| test | [The drill failed now and then, with "it is reading its disk"](drill-asks-a-starting-node.md) |
| test | [The lab's power loss and the simulator left some cases out](faults-that-no-test-makes.md) |
| test | [The check excused a stall of a hot row if an honest retry was stalled with it](harm-hides-behind-a-stalled-rival.md) |
| test | [After a step of the host's clock, a lab's node that restarted was fenced](host-clock-step-splits-a-lab.md) |
| test | [Two labs that started together chose the same ports](labs-share-ports.md) |
| test | [A request's second copy could go to the silent node](second-copy-goes-to-the-silent-node.md) |
| test | [About one simulator seed in 200 said that the change feed had left out commits](simulated-reader-stops-at-large-commits.md) |
| test | [The simulator charged its own setup to the cluster's recovery](simulated-schema-outlasts-the-recovery-limit.md) |
| test | [On a starved machine, seeds of SQL failed and could not be replayed](sql-seeds-depend-on-the-real-clock.md) |
| test | [The tests on real processes excused wrong errors, and a commit under a wrong clock](tests-excuse-more-than-slowness.md) |

## Not a bug

| kind | bug |
| --- | --- |
| lost data | [One audit found an account that lacked a fare](audit-failed-once.md) |
| wrong answer | [`DROP TABLE` and `ALTER TABLE` do not wait for `LOCK TABLE`](drop-does-not-wait-for-lock-table.md) |
| wrong answer | [A trigger's `OLD` has what an earlier release stored in a generated column](trigger-sees-stored-value.md) |
| hang | [A large commit was unanswered 30 s after the faults of two seeds had ended](large-commits-of-two-seeds-outlast-their-run.md) |
| hang | [A large read took 24 s at a site that had missed 1 GB of writes](large-read-after-catching-up.md) |
| hang | [The watchdog calls an iterator's `yield` from another goroutine](watchdog-yields-for-a-rerun.md) |
| promise | [A node that restarts forgets how many names a role has left behind](restart-forgets-allowance-of-names.md) |
| test | [Two seeds of the simulator failed, and nobody knew why](simulator-seeds-without-a-cause.md) |
| test | [Three simulator seeds in a million were not whole 30 s after their faults](slow-recoveries-in-the-simulator.md) |
