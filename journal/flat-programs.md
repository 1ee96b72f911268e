# Flat programs

## The problem

A fare took about 10 µs of the adjudicator's deciding thread, so 150,000 a second needed [stretches](ranges.md), whose threads spin.
On a machine of four cores those take the processors from the node's other work. Programs that were written by hand had taken 2.4 µs, which made 2.5 the aim.

Around its statements' own work, a call passed SQL's runner, the executor, a frame and a check of privileges for each function, and a buffer that is
ready for savepoints and for a check that a call never has.

## The options

1. **A third interpreter**, with registers of integers and its own code for keys and rows. That is what the trial was. It would need checks, foreign keys, indexes, `ON CONFLICT` and numerics
   once more, and one statement that it lacks would lose all the gain. It was not built.
2. **Grow [typed programs](typed-programs.md) until one is a whole statement**, with its functions. This is what we chose: one machine, and one plan for both ways.

The builder of a flat program knows the role and the state of the schema. So it makes the checks of privileges and table locks once, and puts each function's instructions in the place of its call.
What has no instruction, such as a trigger, a foreign key or `ON CONFLICT`, stays one step that calls its closure. It still gains the short way around it.

All rows pass through `txn.FlatTx`, which finds one by `Source.Find`, with a hash that then goes with the write to the table of rows and the history.
It lists what it allows, and gives up on all else with nothing written. SQL's runner then has the call. A template that gives up too often rests for 256 calls.

## What each step gains

**The aim is missed: a fare takes 4.1 µs, where it took 5.0.** Those are from `BenchmarkRanges/LOAD/calls/ranges=1`, which has all of the adjudicator's side of a call.
A node takes longer, since its caches are colder. The machine was shared, so each figure is a run's best turn: the median of five runs in rotation, and their range, in µs.

| | `peak` | `guarded` | `tenants` | `ledger` |
| --- | --- | --- | --- | --- |
| before (54cd292a) | 5.0 (4.7 to 8.1) | 5.3 (5.0 to 5.5) | 4.7 (4.5 to 7.8) | 32 (29 to 53) |
| all steps | **4.1** (3.8 to 7.7) | **4.3** (3.8 to 6.7) | **4.1** (3.7 to 7.0) | **26** (26 to 38) |
| without flat programs | 5.1 (4.6 to 9.3) | | | 31 (27 to 46) |
| without the one hash for each written key | 3.9 (3.4 to 4.1) | | | |
| without linking the history a batch at a time | 4.2 (3.9 to 4.9) | | | |
| without the batch's one reading of the clock | 4.0 (3.7 to 4.7) | | | |
| without prefetching new index entries | | | | 26 (25 to 34) |
| with statements gathering their keys first, as at a gateway | | | | 25 (23 to 29) |

So **only flat programs stand out from the noise**. The other steps show in profiles alone: remembering a commit fell from 11% to 6%, and the clock from 2% to 0.3%.
On another shared machine, mean times could not tell all steps together from before: 5.8 to 8.3 µs against 5.8 to 9.0, with six processes side by side against four.
Within each of those three runs, flat programs gained 4 to 23% for `peak`, and 14 to 20% for `ledger`.

All calls of the first three loads are flat, and 99.6% of the ledger's and of TPC-C's. The routine alone (`BenchmarkRerun`) takes 1.7 µs for a fare.
Jumps that skip other jumps, and short ways for integers, gained 9% of that.

## What was tried, and left out

| idea | why not |
| --- | --- |
| prefetching a call's rows while the calls before it run | no gain over reading a whole batch's at once. A prefetch still waits for its walk of the page tables |
| a further wave for rows whose keys are in other rows, as a fare's account | it costs what it saves, since the first row must be decoded twice |
| a handle on each row, to spare the second probe when it is written | at most 1.2%: its lines are in the cache by then |
| using an entry's buffers again | 0.6% |
| instructions for triggers | about 5% of a payment |
| new rows going only to the filter | 4 to 5% by the profile. But a row that the stores do not have yet must be in memory |

## Wrong guesses

- **We took one thread to be enough**, from a baseline that had been measured with poisoned buffers, and kept light calls out of stretches at any load. A lab of 32 cores then held 120,000 fares a second,
  where it had held 150,000: a call took 7 to 8.5 µs of that thread. So flat calls use stretches by the same rule as all others, and those are not deleted.
- We expected the program to be nearly all that was left. It is half. A quarter is remembering the commit, and cache misses are most of that and of the look-ups.
- A function that can be made a part of a program keeps its trees, so a compiled `tap` holds 91 KB where it held 41. Its owner is charged for that.

## What is left

- A payment is mostly triggers, sums and scans, whose steps are closures.
- No item of a fare's profile is above 10%. Its program still codes keys and rows by the general routines, which the trial's did not.
- The history could be kept by another thread. [Fused programs](fused-programs.md) went on with both, and are the third interpreter after all.

## How it is checked

- `TestFlatProgramsDoWhatClosuresDo` makes up schemas, functions, statements and rows, and runs each both ways. A flat program must give up, or else give the same rows, writes, locks or failure.
  In 250 seeds 27,089 runs succeeded alike, and 1,345 gave up.
- `TestFlatProgramsChangeNoAnswer` holds them to PostgreSQL's recorded answers, where a step of a script can be flat.
- The simulator's seeds must reach them, and draw the shortcut `flat` off as well. They catch its three planted bugs.
- In production, [spot checks](../docs/operate/recovery.md#a-commit-that-differs) run some of their commits again with closures alone.

## Which shapes are still dear

pgbench at 8,000 a second, all at the adjudicator's node of a lab of three, on a machine with a load average of 45; one run each. The figures are that node's CPU for a commit in µs, with its fixed costs.
The other two took 21 to 37 each. Prepared runs began late, so they are compared only with each other.

| prepared | µs | way |
| --- | --- | --- |
| one row by its key | 80 | flat |
| that, with a `BEFORE` trigger and an audit trigger that stores two `jsonb` | 111 | flat |
| an insert with two foreign keys of text, an index and a uuid | 93 | flat |
| two updates in `WITH`, and an insert of what they return | 99 | flat |
| `INSERT … SELECT` from `unnest` | 90 | flat |
| `jsonb`, `numeric` and a text key | 82 | flat |
| an insert with a `bigserial` | 89 | flat |
| an update that is guarded by a sum over a short scan of an index | **185** | an attempt |
| a read of two rows by an index | **146** | an attempt |

| one row by its key | µs | three statements in a block | µs |
| --- | --- | --- | --- |
| parsed each time, in the extended protocol | 73 | | |
| a simple query | **121** | a simple query | **143** |

Two gaps are left. A short scan that does not conflict is attempted at its gateway, since the adjudicator would have to fetch its rows for each call.
A simple query is a flat call, but takes its connection's goroutine and not the clients' loop. In a profile, lifting its literals took 10% of the node and its session 25%.
A pattern for simple queries might save a third. It was not built: a query that is given back must resume the very call that was made, or charge twice, and its texts can fall back to being parsed whole.
