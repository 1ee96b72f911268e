# How calls, typed programs and rows divide among ranges

This was the plan. Calls and [the table of rows](table-of-rows.md) followed it, but [ranges](ranges.md) were built with no shards and no latches.
The figures below are those of throw-away trials on 099e3b7, and of ff22a13.

## The problem

Two changes are due in the adjudicator. For speed, a call that would conflict anyway makes its first attempt there, as a typed program on a table of rows in memory.
A trial of that took 74 µs a commit at 50,000 a second, against 170 to 178. For capacity, several ranges must decide at once: one thread is full at about 270,000 fares a second,
and under 9,000 for TPC-C. The first change puts more work on the thread that the second divides. Built apart, the table and the programs would have to be built twice.

## The options for ranges

| option | measured | with typed programs |
| --- | --- | --- |
| ranges on several machines, with holds between them (ff22a13) | TPC-C from about 10,000 to 24,000. `peak` loses, since nine fares in ten cross ranges | a call that crosses ranges needs another machine's rows, so it cannot run once. Each range needs a warm successor of its own |
| threads guess reruns, and one thread decides (ff22a13) | a heavy workload from 70,000 to 250,000; TPC-C by a third | it shares only the running of SQL, which typed programs make the smaller part. About 3 µs a request stayed with the one thread |
| **threads own ranges of buckets, and share one log** | four threads gave 1.8 to 2.8 times one thread's ceiling in 11 runs of 12. With one thread it was up to half slower, since 256 histories miss the cache more than one | decoding, running and remembering all divide. Fail-over does not change |

The third is the plan. The others get a run on the same traffic before it becomes the default.

## The three interfaces

**A call** is a template's number, the arguments as the client sent them, and what the session adds: its time, its seed and the transaction's name. A template is a statement with its role and the settings that
bear on its meaning. A gateway sends each template once to an adjudicator, and again to a successor. A call names no range. The gateway picks a thread by the first key that follows from the
arguments, and that choice only schedules: any thread can decide any call. So moving a bound is a change of routing, and needs no epoch.

**A program** is compiled from the ordinary plan, and calls the same functions for types and operators. It never changes, so all threads share it, and each has its own registers and write buffer.
It reaches rows only through one narrow interface, whose answers are *a value*, *absent* and *not in memory*. The gateway's attempt implements that too, so a program runs in both places. It raises no error:
where it cannot go on it gives up with nothing written, and the ordinary engine runs the call in the same place. It also lists the keys that follow from its arguments, so that a batch's misses are fetched together.

**The table of rows** is divided into shards by bucket. A shard has the cached rows, the recent writes and the filter of absent keys for its buckets, under one latch. A row and its history therefore never disagree, and a change of
routing moves no data. The number of shards is fixed when an adjudicator starts: one, with no latch, where it has one thread. That avoids the trial's loss with one thread. The table is a cache, and a successor fills its own from the log.

## What must hold

- From its first read to its last remembered write, a call has the latch of each shard that it has used. It waits for a latch only in the order of shards; otherwise it lets go of all, and starts over. So the log is one that a single thread could have written, and the simulator can step the threads in a seeded order.
- One short lock gives the timestamp and appends the commit.
- A table with no recent write needs no latch. Its first write, and a schema change, stop all threads.
- A call that meets a lock, a reservation or a hold takes the ordinary way.

## Open questions

- **[An ordered sequence](sequences.md) is one row**, so every call that draws from it would queue on one latch. A counter may need to be drawn from atomically, outside its shard, and be logged as a maximum.
- **Index entries lie in other buckets than their rows.** A ledger's payment writes about ten keys, which meet most of a few shards. Shards may have to be as fine as buckets, and then their cache misses come back.
- **A filter of absent keys fills up.** A full one must turn into misses, and uuid keys have no gap above the last row to spare them those.
