# Ids of transactions

**The problem.** Debezium calls `txid_current()` as it starts, and some outboxes store `pg_current_xact_id()` with each event and read only those below
`pg_snapshot_xmin(pg_current_snapshot())`. That is safe in PostgreSQL, because no transaction with a lower id can commit later. Here nobody knows of a transaction until it asks to commit.

None of these options was timed. They were judged by their round trips and by whom they abort.

| option | why not |
| --- | --- |
| the id is the start time, and `xmin` is the snapshot less the 5 minutes that a transaction may take | every event waits 5 minutes |
| a counter row that each such transaction writes | interactive ones would conflict, or queue at a round trip each. Debezium's copy would hold it for an hour |
| readers raise a stored horizon, which aborts the writers below it | a reader becomes a writer, and a slow writer gets 40001 where PostgreSQL lets it finish |
| a sequence | its values are ordered, but it does not know which of them are still in use |
| **a lock of its own for each transaction that has an id** | chosen |

**The design.** Advisory locks already are what was needed: a durable row, taken by a commit, released after the transaction however that ends, and with a fence that shuts out the commits of a holder who has lost it.
The id is the timestamp of the commit that took the lock, which is unique, and is the row's version. A snapshot at S lists the rows of that space.
One that has an id below S and is not listed has ended, and any later id is above S. So `xmax` is S + 1, `xip` the rows' versions, and `xmin` the least of those.

The scan of those rows is not checked at the commit, or a relay that records its progress would conflict with every writer. A node that crashes leaves its locks, so a reader that finds one under a silent lease asks for it, which revokes it.

**What it costs.** A commit for the id, and one afterwards to release it. The transaction runs at its gateway, and is never a call. No two wait for each other.
A `READ ONLY` transaction can store nothing, so it gets its start time and takes no lock.

**A wrong guess.** The first plan drew the id from the clock and then took the lock. A snapshot between the two would have had an `xmin` above an id that was still to commit.
