# What the fixes since 0f3ed47 cost

Each [bug's file](bugs/README.md) has its own cost in full. These are the ones that a user or an operator will meet.

## Speed

On Ferrolink a commit takes 1 to 2 ms more, for the watermark, and about 7% more CPU in the last series. These are `bench/run --workload peak --rate 50000 --cards 1000000 --duration 40s`, in turn, on a 32-core machine that ran
nothing else. Every run was on target, and passed its audit.

| commit | p99 above the floor, at the worst site | CPU a commit |
| --- | --- | --- |
| 0f3ed47 | 28, 22 and 23 ms | 223, 201 and 204 µs |
| 48ac22a | 24, 23 and 22 ms | 213, 212 and 199 µs |
| 0f3ed47, on another day | 24, 23 and 22 ms | 206, 206 and 201 µs |
| c3006bf, beside it | 23, 23 and 22 ms | 198, 218 and 210 µs |
| 0f3ed47, in a third series | 30, 23 and 23 ms | 236, 220 and 201 µs |
| c433135, beside it | 31, 25 and 26 ms | 244, 223 and 225 µs |
| 0f3ed47, in a fourth series | 26, 22 and 23 ms | 219, 203 and 206 µs |
| a55f505, beside it | 26, 25 and 25 ms | 225, 220 and 217 µs |

Elsewhere:

- Each write of a commit log also rewrites the first page of its file, [under the same sync](bugs/damaged-end-passes-for-a-torn-one.md). c3006bf has that.
- A voter syncs [a watermark](bugs/cut-or-removed-log-passes-for-whole.md) after its entries, so a commit waits for four syncs in a row where it waited for two.
  c433135 has that, and its median wait is 1 to 2 ms longer. Slower disks pay more. In short runs on a busy machine, a commit took 1 to 3% more CPU at 25,000 a second, and 6 to 9% more at 10,000.
- A job queue whose function loops over `SKIP LOCKED` rows served 40 to 45% as many calls as at f0eaf6c, in one short run on busy cores, since [it runs only at its gateway](bugs/loop-runs-its-query-first.md).
- A write of many rows fetches no keys in batches if it [calls `currval` or `lastval`](bugs/currval-runs-ahead-of-its-row.md), or has an `AFTER` trigger and [reads a `WITH` query that writes](bugs/read-with-query-runs-first.md).
- The last values of a sequence, which [the nodes return](bugs/sequence-is-exhausted-early.md), come out of order, and take two round trips each. The first 2200H waits 3 s for them.
- Outside a block, a query of only `pg_type` and `pg_namespace` [cannot be named](bugs/type-lookup-takes-the-name.md). A statement that is sent again after its result has changed [keeps its name](bugs/repeated-statement-loses-its-name.md).
- A caller that is cancelled [leaves a gap](bugs/cancelled-caller-keeps-a-value-of-a-cycle.md) in a short `CYCLE` sequence.
- A function that is not volatile [may not write in a `WITH` query](bugs/stable-function-writes-in-with.md), nor [read by an index that is newer than its caller](bugs/new-index-is-empty-to-stable-function.md).
- An index or key that is built in batches takes up to 0.25 s longer, so that [a writer meets only one of its steps](bugs/kept-turn-stops-writers.md).
- A role other than the superuser rests after a commit of over 32,000 keys or 32 MiB: as long as it took, or up to 3 s beside other roles.

## Formats and protocol

- Format 7 has messages for [preloads](bugs/large-commit-pauses-narrow-links.md) and to [announce an answer](bugs/changes-wait-for-other-messages.md) of the change feed, and nodes tell their disk's reserve.
- Since format 7, revisions [list their abandonments](bugs/one-segment-of-the-lost-history.md), and generations [are drawn at random](bugs/generations-of-two-histories-collide.md).
  Pings name those of a node's files.
- Since format 7, `control` [says whether it was lost](bugs/two-sites-lose-control-files.md). If it is lost or damaged in two sites at once, the cluster waits for an operator.
  So it does if a log's [voters in two sites are emptied](bugs/two-emptied-voters-go-on.md).
- A fail-over takes a round trip and up to 0.15 s longer if [a node that is no voter has more of the log](bugs/forgotten-voter-has-the-commit.md) than the voters.
- **Format 8**, on disk and between nodes. Formats 4 to 7 are read, but the upgrade needs all nodes stopped at once, and has no way back but a backup: see [the runbook](../docs/runbook.md).
- The text of an index [has the OID](bugs/index-refuses-a-regclass-literal.md) of each object that a literal names, in a tag that no earlier release can read.
- An index on a user's function [keeps a second key](bugs/entry-stays-when-its-function-changes.md) for each entry, and reads it when that goes. A new field of the catalog says so. Its build conflicts with writers, as a unique index's does.
- `ADD COLUMN` [fills an index on the whole row anew](bugs/whole-row-index-keeps-an-entry.md), in one transaction.
- **Backups have format 3.** Formats 1 and 2 still restore.
- `COPY FROM` [refuses data whose lines end in different ways](bugs/copy-splits-a-row-at-a-carriage-return.md) (22P04), and scans each line twice.
- The store's checkpoint and `control` name the processes that wrote them, to [tell a part of an old disk](bugs/old-disk-of-an-emptied-site.md).
- A request names each definition that it relies on [by 64 bits](bugs/skip-locked-got-a-conflict.md), where it had 16.
- Stored definitions name functions by their ids. An old catalog is converted as it is read.
- Regular expressions match as PostgreSQL's do. Indexes that were built with the old ones are no longer read, and a unique one refuses writes until it is created again.
- The change feed shows a `TRUNCATE` as one `delete` with the key `{}`.
- A rerun's report of an error may end with [its table's schema](bugs/error-names-the-wrong-schema.md).

## New limits

| what | bound |
| --- | --- |
| a commit | 400,000 keys, or 1.5 million if at most 200,000 are rows or the superuser makes it |
| the catalog | 8 MiB, of which a role may own half |
| tables that one transaction creates or empties | 10,000 |
| the trailing spaces of a row | 128 MiB |
| those of a commit | 1 GiB |
| what numbers such as `1e99999` add to one array or `jsonb` | 2 MiB |
| TLS handshakes at a port | 400 a second for each processor |
| rows, when a disk is nearly full | a share of what is left for each role, and none of the last 2 GiB; then 53000 |
| a wait for a slot, the parser or the change feed | 8 s, and then 53000 |
| the checks of one commit's reads that take over a second | 4, and [then 54000](bugs/scans-outlast-the-logs.md) |
| each kind of message in a node's log | 128 KiB, and then 128 bytes a second |

- A disk of under 8 GiB that is down to its reserve [keeps less of its logs](bugs/small-disk-loses-its-reserve.md), and gives a role fewer updates.
- A template is refused if an index that [holds a `regclass`](bugs/copy-of-a-template-names-the-template.md) calls a function that uses `EXECUTE`, reads the catalogs, [uses tables or writes](bugs/copy-runs-functions-that-write.md), or [would run as another role](bugs/copy-lends-an-owners-rights.md).
- In a template's copy, a column that is [generated from a `regclass`](bugs/copy-keeps-a-generated-oid.md) is computed as it is read, and gives 55000 under a constraint until it is updated.
- A role cannot rename an enum's label, or drop with `CASCADE`, if that rewrites another's table [whose expressions call a function of its own](bugs/rewrite-lends-an-owners-rights.md), or [use a function, table or view of any role that lacks the rights of the table's owner](bugs/planted-view-borrows-an-owners-rights.md). Nor can anybody copy a template whose index on a `regclass` calls such a function.
- A role that does not own a table gets 42501 if [a cascade's old index entry](bugs/cascade-lends-an-owners-rights.md), or [a column that is computed as it is read](bugs/stale-column-lends-an-owners-rights.md), calls a function that uses a third role's object.
- So does one for which such a function [finds a third role's type](bugs/planted-type-shows-child-rows.md) by the search path.
- So does one whose function [fails to compile an `EXECUTE`](bugs/planted-type-fails-an-execute.md) that may mean such an object.
- A function under an index [cannot catch](bugs/caught-refusal-leaves-an-index-entry.md) 42501, or the error for a name that is not found. A table's code that runs for another role [cannot catch](bugs/caught-refusal-spoils-a-rebuilt-index.md) 42501 or 0A000.
- A write gets 55000 if an older index on a user's function [lacks the entry that the function now gives](bugs/caught-refusal-leaves-an-index-entry.md) for the old row.
- A lasting function cannot return a temporary table's rows, and `ON COMMIT DROP` [cannot cascade into a rewrite that calls a function](bugs/tidying-runs-a-users-code.md).
- A build or a rewrite gets 42501 if the table's functions [name a schema that its owner may not use](bugs/table-functions-use-the-builders-schemas.md).
- A `DELETE` needs `EXECUTE` on what is called by [a parameter's default](bugs/parameter-default-calls-without-execute.md) in an index, if the function is another role's than the table.
- `DELETE` needs `EXECUTE` on an index's function [if the table's owner lacks it](bugs/old-index-entry-calls-without-execute.md).
- A subquery in `SET` that [locks the updated table](bugs/locking-view-in-set-is-read-once.md) through a view reads all of the view for each row.
- A default such as `nextval('ids'::text)` [no longer follows its sequence](bugs/nextval-of-text-binds-early.md), and any schema change aborts its writers.
- Once its statement has changed the schema, a function [copies a record or an array of enums](bugs/held-value-keeps-its-old-label.md) each time that it reads one whole.
- As in PostgreSQL, `ALTER COLUMN TYPE` is refused if a check or an index [would make no sense with the casts that it had](bugs/retyping-changes-what-a-check-means.md).

## Availability

- No epoch ends [until its start is known to be within reach](bugs/epoch-ends-though-its-start-is-missing.md) of some store. A second fail-over right after a first may wait a ping longer.
- Nor does one end [below its checkpoint](bugs/epoch-is-cut-below-its-checkpoint.md), unless an operator abandons a site. A fail-over right after a change of voters may wait up to a second longer.
- Nor does a log end [below what some node knows to be durable](bugs/log-ends-below-what-a-header-knows.md), or an epoch [whose successor a watermark tells of](bugs/watermark-of-a-forgotten-epoch.md). That takes bad disks in two sites. Pings and the watermark are a few bytes longer, in format 8.
- While a `store.damaged` is kept, each start [looks into up to 256 of its files](bugs/store-that-is-set-aside-shows-nothing.md), and no log ends below the checkpoint that it finds.
- A disk that comes back with a later epoch, but a lower revision, than the one that runs [takes no part](bugs/forgotten-revision-undoes-an-epoch.md), and must be emptied. That takes two spoiled sites.
- No epoch ends while a node within reach [is in a later one with no higher revision](bugs/two-returned-sites-outvote-the-epoch.md). That takes two spoiled sites.
- A node whose store [has got beyond its epoch's cut](bugs/store-beyond-the-cut-serves.md) exits, and must be emptied. That takes two spoiled sites, or commits that an operator gave up. A store's checkpoint is a few bytes longer.
- So must a node that comes back with [another epoch of the same number](bugs/twin-epochs-are-not-told-apart.md). Pings, checkpoints and revisions name each epoch's founder in 8 bytes, in format 8.
- Beside an emptied site, a seal [asks the nodes that do not vote](bugs/damaged-forgotten-voter-is-passed-over.md) too, which takes up to 0.15 s and a round trip for each log. It waits if one of those has a log that is damaged beyond the end, or [is stuck](bugs/slow-forgotten-voter-is-passed-over.md).
- A node [starts over](bugs/decayed-tail-stops-the-seal.md), and drops its clients, if a seal asks it for 1.5 s for an entry that has gone bad on its disk.
- The cluster waits, and says for what, if a log's entry is bad in every copy, or bad beside an empty or old disk. That includes its last entries. A store that is behind keeps its rows until it is safe to copy them anew.
- A drain, and the return to healthy, wait until the history of the change feed has been fetched, at up to 50 MB a second.
- A node with a damaged log asks for [up to 64 gaps at a time](bugs/gaps-are-mended-one-by-one.md), which may bring it 2 MB more every 0.1 s. A chunk of a store's copy may [wait for the batch before its own](bugs/each-chunk-cuts-a-layer.md).
- A damaged store is rebuilt beside itself, which needs room for a second copy.
- A transaction that outlasts 8 s or a fail-over gets 40001 if its reads cannot be proved unchanged, where equal values used to do.
- One whose check takes over 4 s [reads the commit logs](bugs/long-transaction-rechecks-for-ever.md), once for each of its tables that was written meanwhile, out of its role's quota for the change feed.
- A writer can wait 4.5 s behind a slow client's retry, so that such a client wins at all. Behind a very slow one's it [is refused](bugs/very-slow-transaction-never-commits.md), for up to 5.5 minutes, and a fifth of the time.
- After a 40001, a transaction that begins otherwise and writes one of the same rows [waits in line there](bugs/changed-retry-needs-a-sixth-try.md), for a round trip at least.
  If its `COMMIT` is in the same request, the two [share one wait](bugs/write-and-commit-wait-twice.md), so in a line of over 55 s it [can need a sixth try](bugs/retry-that-commits-at-once-needs-a-sixth-try.md).
- A row's writers each wait for a turn, [for up to 5 s on end](bugs/admitted-line-is-held-up.md), while a line of one-message transactions is served. A slow retry waits for that line too.
- Under `spread`, a busy cluster [has one adjudicator](bugs/spread-backlog-grows-in-a-fault.md) during a fault, and a bad link costs it two hand-offs.
- When the whole cluster stops, `/readyz` fails after 3 s, and not after one.
- Beside thousands of overlapping reserved scans, a commit [may spoil one](bugs/overlapping-spans-slow-writes.md), which costs its client a try.
- A site whose processes have ended keeps its votes for 0.3 to 0.4 s more, or for up to 2 s while another disk is late. A restart of a whole second site in that time waits for it.
- With several adjudicators, a node syncs its logs side by side, which can mean more and smaller writes.
- If most of the council starts on empty or old disks, which takes two sites, [the cluster waits](bugs/two-emptied-sites-go-on.md) for their own disks or for an operator.
- After an abandonment, every node [refuses earlier copies of its disk](bugs/emptied-node-joins-the-lost-history.md). A node of a site that had [restarted](bugs/old-disk-of-an-emptied-site.md), which had itself [stayed down](bugs/old-disk-of-a-node-that-stayed-down.md) must be emptied.
- Such a disk that loses its `log`, and then its `control` before its store is written again, [must be emptied](bugs/old-store-without-control-is-taken.md).
- While a disk is nearly full, a role's [updates are limited](bugs/updates-take-the-reserve.md) too.
- A node keeps a holder at another site [while large messages arrive](bugs/wiped-site-never-passes-a-large-commit.md), for up to 3 s after it is lost. A lost piece of history may be asked for again only after 10 s.
- A hand-off gives an idle client [only the rest of its lease](bugs/hand-off-renews-an-idle-lease.md).
- After all nodes have been down, one that starts beside a few others [may wait 10 s for more clocks](bugs/wrong-clocks-that-start-first-set-the-time.md).
- Elections back off, for up to 24 s, while they keep failing. Where a majority needs slow disks, members [give each other longer](bugs/slow-disks-make-members-duel.md).
- While every disk within reach takes 2 s to sync, a commit [takes 7 to 9 s](bugs/watermark-stops-very-slow-disks.md), which is about its limit. A node with a slow disk takes clients up to a lag of 10 s.
- A node writes no log of a new epoch [until `control` tells of it](bugs/segment-outruns-its-epoch.md).
- `tidewater.outcome` gets 57P03 during a restore.
- A restore [begins with one batch under way](bugs/restore-stalls-narrow-links.md), and takes about four round trips to reach its full speed.
- After an upgrade, a lookup by a generated column of a regular expression [scans its table](bugs/generated-column-keeps-old-regexp.md), or gets 55000, until the column is repaired.
- After an upgrade or in a template's copy, a unique key with a stale generated column [takes no new value](bugs/stale-column-takes-a-duplicate.md) until the column is repaired: inserts get 55000.
- After an upgrade, an index of a regular expression that [ignores case](bugs/ignoring-case-mixes-letters.md) must be created again.
- An upgrade, or a restore of an older backup, [distrusts every index, generated column and check](bugs/upgrade-trusts-a-changed-expression.md) that calls a user's function or an uncommon built-in one, also a sound one.
- An index or a generated column that [depends on the zone or on an enum's bounds](bugs/index-depends-on-the-zone.md) gets its table's writes 42P17 until it is dropped.
- A key [cannot have the name of another constraint](bugs/drop-constraint-drops-an-index.md) of its table, and `RENAME VALUE` also rewrites [tables whose indexes hold labels](bugs/renamed-label-stays-in-an-index.md).
- A cursor [gets 55006 after `RENAME VALUE`](bugs/old-label-in-a-result.md), if it uses the type or a table that has it.
- A statement with a quoted literal [runs only at its gateway](bugs/prepared-literal-follows-the-zone.md) while the time zone is not the one in which it was prepared.
- A session with `pg_temp` in its path that [asks for `current_schema()`](bugs/current-schema-skips-pg-temp.md) counts as one with temporary tables.
- A key or an index [refuses an array that begins at 0](bugs/stored-array-begins-at-one.md), which it used to renumber.

## Round trips

- A commit of over 1 MiB takes one more, to the farthest site, to [send its writes ahead](bugs/large-commit-pauses-narrow-links.md). It waits up to 3 s for a site that is slow. The rows that it has locked [stay reserved meanwhile](bugs/large-commit-loses-its-turn.md), for up to 4 s in all.
- A writer that meets a `LOCK TABLE` takes two more, to get the lock and to release it, and gets 55P03 after 8 s. One that is interactive and under way gets 40001.
  Every commit carries one more key, of 13 bytes, for each table that it writes.
- `nextval` costs one in a range of up to 1,024 values without `CYCLE`, and so does `set_config` of the role.
- A transaction of several messages that calls `statement_timestamp()` is run again at its gateway.
- So is one whose function [loops over a query](bugs/loop-runs-its-query-first.md) that locks rows or calls a volatile function. Only in a `READ ONLY` transaction can it be a stale read.
- The body of such a loop [cannot revoke a privilege](bugs/loop-keeps-revoked-privileges.md) on what its query uses, if that calls a function that a user has written (55006).
- After a function has changed the roles, the rest of its statement [checks privileges at each call](bugs/loop-keeps-a-revoked-role.md).
- A transaction with [`DISCARD SEQUENCES` after another statement](bugs/discard-sequences-gets-40001.md) is run again only at its gateway.
- A statement [is refused at its start](bugs/unreached-call-needs-no-execute.md) for a function that its role may not call, even if it has no rows.
- `DISCARD ALL` and `DISCARD TEMP` [wait for up to 2 s](bugs/discard-aborts-the-next-transaction.md) until the temporary objects are dropped.
- A `READ ONLY` transaction that [writes a temporary table](bugs/read-only-refuses-temporary-tables.md) takes a commit, and can get 40001.
- A `Bind` whose [parameters cannot be judged at once](bugs/bad-parameter-passes-bind.md), and which its `Execute` does not follow, keeps its request at the gateway. Alone it costs one.
- A lone Parse costs one, and so does reading a sequence's `last_value`.
- `max_staleness` must be 270 ms on the default links, and not 200, for a read never to cross a link.
- A locking query that is fetched in parts runs twice.
- The loser of a deadlock that goes on to its commit takes one more, so that [its rows count as taken](bugs/deadlocks-loser-locks-nothing.md).
- A request that is 9 to 10 s old [does not outlast a pause](bugs/advisory-lock-answers-late-in-a-stall.md) of over 2 s, and is given up if it [has met one of 4.5 s](bugs/answer-comes-late-after-a-stall.md).
- A rerun that comes to `SKIP LOCKED` or `NOWAIT` [goes back to its gateway](bugs/rerun-takes-a-locked-row.md), unless it is at the home adjudicator and the epoch is 0.3 s old.
- An `UPDATE` whose `SET` locks rows of its own table fetches no keys in batches.
- `TRUNCATE ONLY` of one table [reads it first](bugs/parallel-restore-leaves-tables-empty.md), so in an open transaction it can get 40001 from that table's writers.
- A new default, check or index that names an object [searches the catalog](bugs/new-table-names-its-namesake.md) for a namesake.

## Links

- A link that loses over 30% of its packets carries up to three times the bytes. If it also has jitter, it [takes longer](bugs/policer-is-taken-for-noise.md) to get up to speed.
- A route returns to a healed link a second later. Two nodes of different sites that are cut from each other go through the third site, and not through a neighbour, unless that site is slow.

## Release 0.3.1

This is what the fixes cost by themselves. [Later work](runs/speed-0.3.1.md) has more than won it back.

`bench/line --workload peak`, with nine nodes on one quiet machine of 32 cores, in turn, each run audited. The second build has the fixes of the log, the answers, the names, the streams and the upgrade, and not yet those of locks and sequences.
Waits are the worst site's, in ms above its floor.

| | 0e25f433 | ac769e07 |
| --- | --- | --- |
| 50,000 a second, a million cards, 12 s: µs a commit | 129, 118, 134 | 158, 162, 143 |
| p99 | 37, 20, 24 | 21, 22, 18 |
| 150,000 a second, 6 million cards, 25 s: µs a commit | 103, 95, 90 | 106, 109, 106 |
| p50 | 25, 22, 17 | 29, 31, 20 |
| p99 | 76, 72, 42 | 97, 78, 47 |

Both held the peak in each run, and neither was on target there.
