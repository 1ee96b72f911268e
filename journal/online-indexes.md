# Building an index while traffic runs

## The problem

A build in one transaction reads the whole table, so any write aborts it, and it cannot pass the limit
on a transaction's size. It has to be a series: announce the index, so that writers keep it up; fill it
in batches; publish it. No lease is needed between the steps, since every commit [checks the definitions](schema-checks.md)
of the tables that it used. What is hard is a row that changes between a batch's read of it and the batch's commit.

## The options

All figures are from single runs of `tidewater workload run --rate 1000` on 300,000 cards, in a lab of
nine nodes on a shared machine, with `CREATE INDEX` sent from east.

| how a race is settled | batches | on `(blocked, id)` | on `balance`, which every tap changes | worst second's p99 in east during the first |
| --- | --- | --- | --- | --- |
| check the batch's scan | | not built: any write to a row of the batch aborts it | | |
| marks: whoever first indexes a row inserts its mark, so a race is a conflict | up to 64,000 | 5.1 s | 34.3 s | 404 ms |
| repair: commit stale entries, and let the next batch remove them (4d349cd) | up to 12,000 | 7.0 s | 7.4 s | 152 ms |

We had expected marks to be enough, since hot rows mark themselves early. But it is the cold rows,
touched for the first time, that conflict, and they do so in proportion to the traffic. Batches shrank
until few met any. The 34 s build outlasted the traffic; at a higher rate it would be far worse.

## The choice

Plain indexes repair, and conflict only when a row returns to an earlier value. Unique indexes and primary
keys still mark, because a stale entry would refuse a good row. A unique index on a hot column is therefore
slow to build: 7.2 s for 3,300 accounts with `balance` in it. `exec.Build` gives the invariants.

Every commit waits in the log behind a batch, so batches are small. In the second run, p99 in east
stayed under 105 ms except in the seconds in which the schema's version changed, when requests in flight need
another round trip. It costs time on an idle cluster: `pgbench -i -s 10` adds its primary keys in 31 s,
against 19 to 21 s with batches of 64,000.

Adding a column with a constant default reads no rows, also with `CHECK` on itself, or with `UNIQUE` and no default.
A volatile default, a new `CHECK` on old columns, and retyping a column still take one transaction
over the whole table. Under traffic that relies on the turn that any transaction gets after a conflict.

## A build must not be seen

We had followed PostgreSQL's `CREATE INDEX CONCURRENTLY`: the index had its name from the first step, and a failed build
stayed behind as invalid. A black-box test showed that this breaks the contract, in which an error commits nothing and
nothing undecided is seen. A second `CREATE UNIQUE INDEX IF NOT EXISTS` was acknowledged while the first was still building,
or after its node had been cut off, and duplicates then committed (21354f8).

| option | |
| --- | --- |
| the second statement waits | it cannot tell a live builder from a lost one without a lease |
| it joins the build | one builder could publish while the other's stale entries await their repair |
| it takes the build over | two builders can do that to each other for ever |
| **a build has no name and no effect until it is published** | both build, and the first to publish wins; the other starts its statement again, and gets the ordinary answer |

For the same reason a writer no longer fails on a build's constraint. It commits, and the build fails.

## Fewer round trips

A 30-minute fault check failed on a `CREATE INDEX` that took 11.3 s under `spread`, on slow disks. Each step of a build asked for a
fresh snapshot and then committed, and a table of 12,000 rows took six steps. Since 3b1e646:

- A table of up to 200 rows is indexed in the transaction that names the index. That is small enough to be run again beside the
  adjudicator, so writers cannot make it lose. A larger bound would have it take turns, and stop the table's writers for a round trip.
- No step asks for a fresh snapshot. Any that has the step before is fresh enough (`txn.Options.Since`).
- A plain index starts with the largest batch, and its last repair is part of publishing. Up to 12,000 rows take three commits.

Nine nodes under `spread`, 18 writers, every disk at central delayed by 2 s, statements sent there; alternately, on a shared machine:

| seconds | 5a9ab54 | 9e24036 |
| --- | --- | --- |
| an index on 12,000 busy rows | 2.98, 3.68, 4.20 | 2.47, 1.46, 2.41 |
| a unique index on one row | 1.60, 1.62, 1.88 | 0.39, 0.39, 0.39 |

We did not reproduce the 11.3 s. In our runs only the first commit after the fault was slow, at about 3 s, and the rest took their usual time.
A build that begins with the fault pays that too. A unique index on 1,000 rows that 18 writers keep changing still took 5.4 s, and 6.6 s before.

## A stall in mid-build

A later check failed on a `CREATE INDEX` whose 57P03 came after 10.9 s. Each step has a statement's 9 s of patience, and a double fault
stalled the cluster 1.7 s into the build.

| option | |
| --- | --- |
| one patience for all steps | a build of a million rows takes 17 s, and must succeed |
| the same, renewed by each batch | the stall may still begin after a batch, and a short patience makes an adjudicator think that its line is long |
| **in its first 10 s, a build gives up once the frontier is 3.5 s old** | that is longer than a fail-over should take, and a young build has little to lose |

We built the last (273b04b). With central paused and a node at west killed, 1.5 and 2.7 s into a build on 100,000 rows under `spread`, the error came after
12.1, 10.7 and 10.6 s before, and after 6.1 s in five tries of five. Our first version left reads out, and still took 12.1 s once in three. A review then
found that the step which abandons a build could wait out the same stall, once the build was no longer young; it now never does. So a stalled build stays behind, unseen.
A build that is making progress may take any time, and one that stalls is answered within 10 s of the stall, not of its start.

## Workers and pieces

An index on 9 million rows took 240 s at 099e3b7. Each 12,000 rows paid a round trip, with nothing else under way. Each row was scanned twice in a merge of 256 buckets, and its entry was looked for first.

**The roofline.** An entry is about 45 bytes. Its gateway must read the row, compute the entry and sort it, which is about 0.5 µs. Six stores must each write it and merge it twice, about 0.5 µs each,
and nine voters log it, about 0.1 µs each. That is 4 to 5 µs in all, so a million a second needs five cores, and 45 MB a second to each site. No step may be serial for more than 1 µs.

| step | what it spares |
| --- | --- |
| after the first batch, eight workers take 32 buckets each, one by one | the wait for round trips, and the merge, which was 1.1 µs a row against 0.3 |
| their batches have up to 262,144 rows, and go in [pieces](pieces.md) | the adjudicator's history. The gateway's window paces them |
| a row that is older than the announcement has no entry and no mark | a read for each row |
| a writer that finds its old entry absent lists it as a suspect | the second scan. A plain index's pieces may then overwrite unchecked, which spares another read |
| a store notes the keys that were written since a link | a seek in every run for each entry that it moves |
| a link has a Bloom filter until it is moved | a unique index decoded 8 KiB for each read and each link: 3 million rows took over 50 s, and then 24 |
| reads rest while the frontier is old, or a site or a store is behind | bursts of scanning, which no window saw. Fares were not held before, and were after, but the disk was quieter too |

Only the first and the last two were timed by themselves. These are single runs of `bench/bulk`, on 3 million rows and three nodes, which shared four cores and a busy disk:

| | rows a second | µs of CPU a row, on all nodes |
| --- | --- | --- |
| a plain index, alone | 264,000 and 322,000 | 8.4 |
| beside `peak` at 3,000, whose CPU is included | 201,000 and 278,000 | 11.2 and 8.9 |
| a unique index, alone | 126,000 | not measured |
| a check, through all buckets at once | 447,000 and 687,000 | 2.8 |
| a check, bucket by bucket, beside `peak` | 1,328,000 and 1,842,000 | 1.6 and 1.1 |

In the second run beside `peak`, east's p99 rose from 90 ms to between 176 and 246: held, but not on target. The window allows 50 ms of queueing, and the target only 40.
While other programs stalled the disk for seconds, 5 million rows took 34 s, and 101 s beside a unique build that had no filters yet.

**The target of a million a second was missed.** On 32 cores, with nine nodes and `peak` at 50,000, an index on 18 million rows had not finished when each of three runs was cut off, about 40 s into it.
So it did under 450,000 a second, and we know neither its rate nor the fares' waits. The host was short of processors. Loading those rows with no fares took 14 to 15 µs each, at 500,000 to 583,000 a second.

**Wrong guesses.** We expected pieces to speed up a restore too (`trials/restore-in-pieces`). 9 million rows took 36 s and 54 s of CPU, against 19 and 39 s in whole commits of 4,096, since stores write staged rows twice.
Nine nodes on four cores restored them whole in 25 s, so we left it. We also overlooked that sweeps rewrote pieces which were about to be moved, for two fifths of all merging.

**What is left.** A unique index writes a mark. It read each entry twice, and [now does so once](loading-a-dump.md). On a column that writers keep changing its batches shrink as before: 14,000 rows a second on `balance`. A validation has one thread and five minutes.

**A primary key had no workers.** Only a batch whose expressions write nothing is left to them, and the copy's own writing counted as theirs. A profile showed all of its work under the client's connection.
On 1.5 million rows it then took 15.7 s, against 21.9, and 29 s of CPU against 24, since stores write pieces twice. Those are single runs on four shared cores, where an unchanged unique index took 14.9 s against 10.0.
There the window kept to about 1 MB, for the delays of full cores, so that bounded every build. A unique index spends a third of its gateway's node on reading entries twice. A `COPY` runs on one thread, at about 2 µs a row, before it sends anything.

## Large writers

Beside a plain build on 300,000 rows, a client that kept updating the column in 24,000 rows got 54000 once and 53000 up to four times, in each of six runs.
A writer guarded the old entries that it found absent. Batches in key order had met its range once or twice, and batches by bucket all met it. But the guard served only to have every suspect listed before the repairs.

| option | |
| --- | --- |
| writers read no entry, and list every old one | each past value of a hot row needs a repair, which conflicts if the row returns to it |
| they list one for each row | no read is unchecked, but about half of all touched rows need a repair, and a flag that toggles conflicts with those |
| **they read the entry unchecked, and guard the build's status** | one more commit. A writer can lose to the announcement, to the end of the filling, and to the publishing |

Only the last was built. A commit may now list a suspect where, run alone at its timestamp, it would have deleted the entry. The simulator's model allows that for an entry that a batch was the last to write, and for no other.
The simulator now shows the loss without the change. In a lab of three nodes, 300,000 rows showed no error before or after. With 1.2 million, the writer got 54000 in the one run before, and nothing in two runs after.
A later trial had three nodes on two cores, and the same writer. It got no error in 45 updates beside twelve plain builds, six of each size. Beside three unique builds on 1.2 million rows,
one of 36 updates got 54000. [That is open](open-without-a-test.md#a-large-update-beside-a-unique-build).

## Dropping a column

A drop rewrote the table in one transaction, and so failed on a large one. PostgreSQL keeps the column and hides it, which every loop over columns must then know. Here only the row's codec knows:
the table lists where the dropped fields lie and how to pass them, and new rows have NULL there. Ordinals close up as they did before, so partitions with different pasts still agree on them.
