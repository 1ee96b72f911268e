# Checking reads by column

## The problem

At 4d04225 any write of a row aborted all its readers. TPC-C's new order reads a tax rate from the row to which every payment of
that warehouse adds, so at 200 payments a second for a warehouse no interactive new order could expect to commit. A foreign
key would do the same to every child of a busy parent. The adjudicator must not learn SQL for this, and two writers must still conflict.

## The options

| | what travels | against it |
| --- | --- | --- |
| a key for each column | as now | several times the keys in every request, entry and store, and promise 4 needs a key for the row anyway |
| compare values: the reader sends what it saw, and the adjudicator is handed a function that compares those columns | the old values of all rows read | a scan of 10,000 rows would have to send them all, and a column that is changed and changed back passes |
| **compare sets: each read says which parts it used, and each write which it changed** | a varint a key or span | only the adjudicator's history has the sets, so the stores need the other way |

We built the third (e4cfba2), and the second only for the check against the stores, where the gateway has the old snapshot at hand.
The first two were not built for the adjudicator, so there are no figures for them: the scan decided it.

- The sets are 64 bits, and **zero is the whole row**. So a write that is read back from the log, or made by code that knows nothing
  of columns, conflicts with everything. Forgetting can only cost a retry.
- **What a read used is what it decoded.** The planner already knew that, to save work. A column that it forgot would be NULL in the
  answer, and fail the comparisons with PostgreSQL long before it failed a check.
- **What a write changed is found by comparing the rows**, and not from its `SET` list, since many frameworks set every column. The comparison is
  by representation: 1.0 and 1.00 are equal, but a client can tell them apart.
- A hot row has hundreds of versions since a snapshot. Each points to the last that changed other parts, so a run of like writes is one step.

## What it costs

Twelve bytes for each recent write, and six in a fare's request of 302. Deciding a fare took 1.9 to 2.1 µs before and 2.0 to 2.3 after, on a busy machine
(`BenchmarkAdjudicatorsMachine`, four runs each, at 7415db6 and 9ac9b4c). Against the stores a column that was changed and changed back
passed at first, which was [a bug](bugs/undone-change-passes.md).

## What we guessed wrong

- **The newest version says enough.** It may have changed another column, and hide one that mattered. That holds in three places: the history,
  the rows that an owner reports to a decider, and an attempt that writes a row twice. Two of those are planted bugs now.
- **A version that does not abort an attempt can be ignored.** The attempt may be run again for another reason, and then use other columns. So the check
  returns the newest version with either verdict.
- **An amendment changes what its first attempt did.** `SET state = 'open'` may change nothing the first time and something the second.

The same idea made more updates amendable (a3405cf): one that looked at some columns, as a payment does at its warehouse's address, can be amended as
long as those are as they were. See [tpcc](tpcc.md).
