# Flat programs

## The problem

A fare took about 10 µs of the adjudicator's deciding thread, so 150,000 a second needed [stretches](ranges.md), whose threads spin.
On a machine of four cores those take the processors from the node's other work. Programs that were written by hand had taken 2.4 µs, which made 2.5 the aim.

Only a fifth of a call was the statements' own work. The rest was SQL's runner, the executor, a frame and a check of privileges for each function, and a buffer that is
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

`BenchmarkRerun` times a routine alone, on a source that costs nothing. These are µs, the best of many short stretches, on a shared machine that ran at under half of its speed.

| | fare | transfer | three plain statements | `jsonb` edit | payment |
| --- | --- | --- | --- | --- | --- |
| as a rerun | 3.2 | 3.0 | 3.3 | 8.5 | 27 |
| as a flat call | 1.7 | 1.6 | 1.6 | 5.7 | 13 |

Jumps that skip other jumps, and short ways for integers, then took 9% more from a fare.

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

- We expected the program to be nearly all that was left. It is half. A quarter is remembering the commit, and cache misses are most of that and of the look-ups.
- A function that can be made a part of a program keeps its trees, so a compiled `tap` holds 91 KB where it held 41. Its owner is charged for that.

## What is left

- A payment is mostly triggers, sums and scans, whose steps are closures. Calls that are so heavy still use stretches, so those are not deleted.
- The history could be kept by another thread. [Workers for ranges](calls-and-ranges.md) would do that too.

## How it is checked

- `TestFlatProgramsDoWhatClosuresDo` makes up schemas, functions, statements and rows, and runs each both ways. A flat program must give up, or else give the same rows, writes, locks or failure.
  In 150 seeds 16,080 runs succeeded alike, and 883 gave up.
- `TestFlatProgramsChangeNoAnswer` holds them to PostgreSQL's recorded answers, where a step of a script can be flat.
- The simulator's seeds must reach them, and draw the shortcut `flat` off as well. They catch its three planted bugs.
- In production, [spot checks](../docs/monitoring.md#a-commit-that-differs) run some of their commits again with closures alone.
