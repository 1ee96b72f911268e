# Ranges: several threads, and one order

## The problem

[The adjudicator's one thread was the ceiling](whole-commit.md#what-is-left) of the whole cluster. A fare took about 10 µs of it in a busy node, so 150,000 a second could not be held.
[The plan](calls-and-ranges.md) was to shard the table of rows and the history by bucket, with a latch for each shard.

## What we built instead

A long batch is a *stretch*. While threads work on one, all of the adjudicator's state stands still, and is only read. A thread runs a transaction on that state and on those commits of the stretch
that it has seen. It then takes one short lock, looks at the few commits that it has not seen, and appends its own unless one of those wrote what it read. Afterwards the table of rows,
the history and the log each take the stretch's commits, side by side.

| question | the plan, with latches | stretches |
| --- | --- | --- |
| a payment's ten keys, in nine buckets | meet most of any few shards, so shards must be as fine as buckets, and 256 histories made one thread up to half slower | conflicts are by key. Nothing is sharded, so one thread runs the code that it ran before |
| rows that all read, such as fares | need a rule for quiet tables, and a stop of all threads at their first write | a read writes nothing that is shared |
| locks, fetches, schema changes, large commits, hand-off | each needs latches, or a way to stop the threads | a thread only ever commits. All else is left to the core, between stretches |
| a thread that is preempted, panics or is stopped | may have latches | has nothing, unless it is inside the one lock |
| what must be proved | an order of latches, over all the package | one file, `overlay.go` |
| remembering | divides by shard | **divides only by structure, into three.** That is the price, and the next ceiling |

A range is only a preference. Jobs are sorted by the bucket of their first key, each thread begins with its own range, and then takes from others'. Bounds are moved four times a second.
The threads sleep until the work would take 60% of one. Each stretch also measures what it gained, and if that is under a fifth the threads rest, for up to 3 s at a time.
