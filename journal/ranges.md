# Ranges: several threads, and one order

Stretches have since been replaced by [rounds](rounds.md).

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

## What it gives

`go test ./internal/server/node -run - -bench Ranges -benchtime 1x` feeds an adjudicator from a real gateway, and audits the tables afterwards. These are µs of the core for a call, three times in turn,
on four cores of a busy virtual machine. Each of those ran at one of two speeds, 1.5 times apart.

| | 1 range | 4 ranges | gain of the medians | CPU of all four |
| --- | --- | --- | --- | --- |
| `peak` | 6.4, 5.3, 4.3 | 2.4, 2.5, 2.7 | 2.1 | 8.4, 9.0, 9.6 |
| `guarded` | 5.5, 5.3, 6.4 | 2.6, 2.9, 2.8 | 2.0 | 9.2, 9.8, 9.7 |
| `tenants` | 4.5, 5.6, 6.5 | 2.5, 2.7, 4.6 | 2.1 | 8.4, 8.5, 13.5 |
| TPC-C, 10 warehouses of a tenth the size | 129, 104, 122 | 65, 62, 62 | 2.0 | 192, 188, 195 |
| one hot row, for half a second that includes the threads' first try | 4.1, 4.8, 5.6 | 5.0, 5.6, 5.6 | 0.9 | 6.0, 5.6, 6.8 |

**The aims of 2.5 times, and of a million fares a second, are missed.** Four ranges decide about 400,000.

We had a machine of 32 cores only before the last two steps below (88252a5a). The four loads ran side by side, on eight cores each.

| | 1 range | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| `peak` | 9.8, 8.9, 6.9 | 4.8, 5.0, 5.4 | 3.9, 3.5, 4.2 | 4.5, 3.7, 3.9 |
| `guarded` | 10.1, 9.5, 7.4 | 5.2, 4.9, 5.4 | 4.0, 4.0, 4.2 | 4.5, 4.1, 4.2 |
| `tenants` | 7.3, 8.5, 6.5 | 7.8, 6.8, 5.4 | 4.4, 4.0, 4.5 | 3.7, 3.6, 4.3 |
| TPC-C | 189, 165, 126 | 156, 139, 117 | 103, 95, 110 | 104, 89, 92 |

A lab there held `tenants` at 130,000 a second for 8 s, with six ranges, at 75 µs a commit. Its threads were 85, 32, 25, 13, 8 and 3% busy. A run with four ranges, on an overrun host, gave 41,000.
TPC-C at 10,000 was not held: the adjudicator took up about 6,000 a second, with its first thread full and the others at 30%. Neither was run again, and 200,000 was not tried.

## What each step gained

Most were timed once, on the four cores, so small differences mean nothing.

| step | |
| --- | --- |
| stretches of 512, as first built | `peak` 6.8 to 4.0, `tenants` 6.1 to 4.1, and TPC-C as requests 197 to 173 |
| each thread has a budget, and requests that have waited join a stretch | TPC-C as requests: 120 to 135 with one range, and 81 to 97 with four. A delivery is run three times, and two of those had stayed with the core |
| requests that only add stay with the core | such a fare took 3.9 there, and 5.0 on four threads |
| the processor's own prefetch, for filters and rows | nothing that stood out from the noise |
| helpers stay awake for 2 ms, once a batch has 512 fares | they began 110, 170 and 320 µs late, and now 20 to 40. On 32 cores, eight threads had together worked for only 2.5 times as long as the core |
| a fetch's scans are brought up to date in one walk of the history | TPC-C 75 to 59 |
| prefetching the writes that another thread has made | nothing. Not kept |

## The other designs

| design | traffic, on the same four cores | one | several |
| --- | --- | --- | --- |
| **stretches** | `tenants` in a lab of three nodes, with no idle core, in commits a second | 49,000, 55,000, 54,000 | two ranges: 48,000, 60,000, 57,000 |
| | `hotrow` at 50,000 a second there, in µs a commit, once | 38 | two ranges: 33 |
| adjudicators on several nodes, with intents | `tenants` in a lab of nine, once | 30,000 a second, at 92 µs | three: 14,000, at 208 µs |
| threads guess reruns, and one decides (ff22a13) | its own benchmark, once, in µs of the core: `peak` | 1.6 | four threads: 1.5 |
| | `tiered`, which like `tenants` must be run again | 6.1 | 3.3 |
| | TPC-C | 109 | 72 |

The last is **not the same traffic**. It has only requests, for which gateways have already spent about 70 µs each, and it keeps no table of rows. Its deltas are cheaper on the core than any call of ours.
Where SQL must be run it gained 1.5 to 1.8 times, against 2.0 here, and its checking and remembering cannot divide at all. Its ranges on several machines were not run again; they had taken TPC-C to 24,000.
Latches were not built again either.

## Wrong guesses

- **That waking a thread takes 60 µs.** Go wakes one, which wakes the next, so the delays add up.
- **That conflicts would need careful routing.** A fare's hot account does not follow from its arguments, and yet under 1% of attempts are spoiled, since an attempt is open for only microseconds.
- **That an attempt depends only on what it reads.** One that reads the clock must also have seen the earlier holders of its locks, and must not start above a commit that read a later time.
- **That the simulator's runs would exercise it.** Their batches seldom have three transactions. `TestCrowdedRanges` makes the adjudicator gather its mail, and caught each of five planted bugs in 7 to 20 of its 24 runs.

## What is left

Of a fare's 3.0 µs with four ranges, in one run, listing took 0.14, deciding 1.66, remembering 0.84, and decoding and the rest 0.34.

- The last two do not shrink with more threads, so **the ceiling is near 800,000** however many there are. To pass it, the table of rows and the history must take their writes by range, and gateways' packets be decoded side by side.
- A routine takes 4.2 µs on each of four threads, and 3.0 alone, probably since they share physical cores. A call has become no cheaper.
- An heir follows the log on one thread. It does about what the table's part of remembering does, so it should keep up with any number of ranges. We did not time it.
- While the heap grows, a new generation of the history seems to wait for fresh pages, and remembering takes twice as long.
