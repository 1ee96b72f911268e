# Sequences, and the time

Nearly every application's tables have a `serial` or an identity, and many take it for an order: the entry with the highest id is a wallet's latest.
On PostgreSQL that holds under a row lock, and for rows that are written one at a time.

## The problem

The first design had each node claim blocks of values, and gave every attempt at a transaction the values of its first. `nextval` crossed no link, and a rerun wrote the same keys.
We documented that ids were no order, and thought that this was enough. [It lost money](bugs/highest-id-is-not-the-latest.md): with 12 clients posting to one wallet at three sites,
364 of 404 running balances were wrong, and 17 times `clock_timestamp()` went back.

The rule that we wanted: each value that a transaction keeps is above all values of the transactions that committed before its snapshot. A one-message transaction runs on a snapshot that is not fresh,
and counts as of its commit. So no value that its gateway had beforehand can do, and either it pays a round trip or the value is chosen beside the adjudicator.

## Options

| option | against it |
| --- | --- |
| time and a node's number, as in Snowflake | does not fit an `int`; tests expect 1, 2, 3; trusts clocks |
| blocks for each node | no order. Kept for `CACHE` above 1 |
| blocks, and a check at the commit that no higher id has committed | on a busy sequence all but one node always fail |
| the adjudicator fills in placeholders at the commit | an id goes into keys, indexes, expressions and results, so the adjudicator would need SQL |
| every `nextval` is a transaction of its own | a second round trip for every insert |
| the counter is an ordinary row of every transaction | interactive and large ones would get 40001, or take turns; a rollback would repeat values |
| **an ordinary row where the transaction can be run again, and otherwise a claim** | inserts that share a sequence are all run again beside the adjudicator |

The last is built, and the second was. The others were ruled out on paper.

## The design

**One message.** The attempt reads the counter, adds to it in its own memory, and writes it last. That write commits even if the attempt fails, since its client may have been shown a value.
If another has drawn meanwhile, the adjudicator sees a conflict like any other, and the rerun finds the counter among the rows that the request brought. The adjudicator knows nothing of sequences,
and a draw there is a lookup and an addition. The rerun's new key is known to be free from [the gap above the table's last row](hot-keys.md): 45,010 reruns took 11 reads of a store.

An attempt that cannot be run again there, and loses, is made once more with claims. It takes no turn, and counters are never reserved.

**Claims.** Any other attempt moves the counter by a transaction of its own, after it has its snapshot. It may use those values for as long as its snapshot is no later than the claim, and it has waited for no lock since.
Otherwise they are still good if the counter has not moved on. Such an attempt is never amended, since that would move its snapshot.

A claim is a commit, and so its timestamp is a fresh snapshot. A connection that knows what its transaction will draw claims that in place of asking for a snapshot, and reads as of the claim.
It goes by the last two transactions with the same first statement. What is left over is given back beside the commit, if nobody has drawn meanwhile.

**setval** moves the counter in the same two ways. Blocks at other nodes must become void, so it also counts up a *generation*, in a table that is seldom written and stays in the gateways' caches.
The generation also keeps values that are given back from undoing it. The rows of the counters are as they were, so old data needs no migration: it goes on from the end of the last block.

**The clock.** A commit is stamped above each reading that it has seen, and a reading is a microsecond above each commit that it could see. A rerun reads the adjudicator's clock, and an attempt that has
read the clock is not amended. `now()` stays the time of arrival, as in PostgreSQL. Timestamps [cannot come back](bugs/timestamps-stay-ahead.md) from wrong clocks, so while they are over half a second off, SQL is told the median wall clock.
Its order then rested on the estimates of the clocks, until the nodes [agreed on one difference](bugs/clock-loses-its-order-while-timestamps-are-astray.md).

## Cost

`pgbench -M extended` at three sites of one node each, all on four cores of a busy machine, in turn with 099e3b7. Three runs of 5 s. CPU is that of all three nodes. Waits are from east, whose floor is 73 ms.

| one row into a table | 099e3b7: p50, p99 in ms | now | 099e3b7: µs a commit | now |
| --- | --- | --- | --- | --- |
| `bigserial`, one message, 5,800 a second | 78, 87 to 101 | 78 to 79, 85 to 88 | 274, 275, 260 | 271, 293, 263 |
| the same, at the adjudicator's node alone | | | 96, 103, 92 | 104, 113, 96 |
| `bigserial`, interactive, 1,200 a second | 154 to 155, 167 to 195 | 153 to 156, 235 to 238 | 1,295, 1,316, 1,279 | 1,387, 1,477, 1,395 |
| `CACHE 1000`, one message | 78, 85 to 91 | 78 to 79, 85 to 95 | 251, 253, 274 | 283, 233, 283 |
| no sequence, one message | 78, 84 to 113 | 79 to 81, 86 to 90 | 252, 253, 252 | 261, 272, 283 |

The last row is the control. It shows that the noise, and other changes since 099e3b7, are as large as the cost. The interactive p99 is each connection's first two transactions, which pay for their claim.
The rate at which one adjudicator's thread is full of such reruns was not measured.

With 300 clients, links of 4 ms, and the nodes and `pgbench` on four cores of a very busy machine, these were the thousands of inserts a second in three runs of 4 s:

| key | 099e3b7 | now |
| --- | --- | --- |
| `bigserial` | 9.7, 12.6, 16.2 | 10.1, 12.7, 11.4 |
| `md5(nextval(…))`, for which a rerun must ask a store | 12.3, 12.6, 14.3 | 6.5, 8.0, 10.3 |

These are single runs, with clients that send again at once:

| | 099e3b7 | now |
| --- | --- | --- |
| 12 clients post to one wallet in one message: p50, and wrong balances | 78 ms, 364 of 404 | 74 ms, none of 572 |
| 6 clients do so interactively: the lock's time with each | 89 ms, 37 of 39 wrong | 174 ms, none wrong |
| three sites insert 1,000 rows at a time: p50 | 78 ms | 152 ms |
| 60 clients insert under `spread`: p50 | 193 ms | 305 ms |
| small inserts beside 180 clients whose calls are too slow to be run again: p50 | | 78 ms, and 157 ms for those |

## What we got wrong

- **Under `spread`** the first version let gateways move the counter too. Each commit then kept it for a round trip between sites, and 60 clients waited 3.3 s. There they always claim now. A rerun still
  draws for itself, so transactions that share both a hot row and a sequence commit one to a round trip.
- **Reruns had been rare, and hid what could not be run again.** `currval('s')` looked its name up as it ran, and a simple query's `nextval('s')` had its literal lifted into a parameter. An order with
  three lines took 228 ms, and takes 77 now that both are settled when they are planned.
- **`current_setting` kept a call at its gateway,** so an audit trigger with a `serial` paid for a claim: 152 ms, not 76. The settings that an attempt has read now travel before its program.
- **The order rested on writes alone,** and [a row that served only as a mutex](bugs/mutex-row-does-not-order-draws.md) gave none.
- **A node takes requests before it has the time.** The first `now()` after a restart was still a day ahead, since it came from the last commit.
- **Recalls are gone.** With blocks for all, a range could run out while nodes still had values, and 200 lines fetched those back. An ordered sequence leaves none with a node.

## Blocks

A block lives only in memory, and is used only after its claim has committed. So no disk, old or new, can bring it back. The first has `CACHE` values. Later ones are sized for 10 s at the rate seen, and claimed at the half, which outlasts a fail-over.

A rerun cannot wait for a block, so the values that the first attempt drew travel before the program. One that wants more sends the transaction back for twice as many. That was thought to be rare. But a tap
that chases its top-up is declined on its site's snapshot, draws nothing, and succeeds only in the rerun: its p99 was 155 ms and not 95. So once a statement has been short, for a minute it draws beforehand.
