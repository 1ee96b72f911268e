# Fused programs, and a history that trails

## The problem

With [flat programs](flat-programs.md), a call of `peak` took the adjudicator's thread 8.8 µs in a lab. One thread so stopped at 111,000 calls a second, and peak asks for 165,000.
[Nine machines of four cores](where-the-time-goes.md) waited for it. The aim was 3 µs, since programs that were written by hand had taken 2.

No function had over a tenth of the profile, and the machines count no instructions. So we stepped through a batch with `ptrace`: **a call took about 20,000 instructions.**
The program had 12,000 of them, in some eighty functions, none of which was wasteful. Go spends 150 on decoding three fields, with its checks of bounds, its barriers and its values of three words.
Only a way with far fewer steps could gain much.

## The options

1. **Make the flat program's steps leaner.** We built that first: a row codec that was narrowed to each statement, runs of moves as one instruction, and a second wave of keys from the general decoder.
   Side by side with the old code it took 6.3 µs against 6.3 in `BenchmarkRanges`, though only the new one ran under the profiler. It was not kept.
2. **Lower the flat program to a machine of its own** (`sql/fused`). This is what we chose. The lowering goes through the instructions once, with a name for each value, so frames, moves, `FOUND` and
   unused columns vanish. Reads and writes whose keys have the same names share one row. Any closure that is not known to only compute becomes "give up", and the flat program has that call.
   So it is a third interpreter, but of no new SQL: it has no error, no trigger and no statement of its own. The runner is begun only to compute a value that is no integer, or for a type that goes by settings.

Around it:

- **Waves.** The program lists the keys that follow from its parameters, each with a lead to the integer keys in its row. A fare's account is so asked for before any call of its batch runs.
- **The history trails.** Calls are never checked, so their commits are kept as bytes, and another goroutine indexes them every 20 ms. A look-up first catches up, through a `sync.Once` that both goroutines use,
  so no answer depends on timing. It then stays eager for 100 ms. Two readers kept it from trailing, and now ask the table of rows: the sample of hot keys, and fetched rows.
- Each commit's order is checked as it is logged, where each entry was decoded again. A call is decoded in its place, and heirs hash each key once.

## What it gains

**The aim is missed: a call takes 5.2 µs of the thread.** `peak` had 6 million cards, for 10 s on 32 cores. These are single runs, in turn, and all passed their audits.

| one thread | offered | committed | µs of the thread a call | µs a commit | east's p50, p99 above the floor | both heirs, µs a commit |
| --- | --- | --- | --- | --- | --- | --- |
| before (0e25f433) | 110,000 | 103,300, not held | 8.8 | 104 | 765, 1,396 | 4.2 |
| fused, with the history eager | 150,000 | held | 5.7 | 90 | 20, 73 | 4.0 |
| **fused, with the history trailing** | 150,000 | **on target** | **5.2**, and 0.3 of another | **86** | 16, 35 | 3.7 |

The later rows have other work of the same day too, which counts in a commit's CPU.
That thread is still 86% busy, so by default a node runs [rounds](ranges.md). With those, 150,000 a second were on target at 93 µs, with a p99 of 27. Of 250,000 a second, 184,500 were committed.

On nine machines of four cores a call then took 4.7 µs, and the thread decided 130,000 to 150,000 a second where it had decided 118,000. It was on a core for only two thirds of the time.

In `BenchmarkRanges`, on a shared machine, the routine's share fell from 3.3 to 2.0 µs, while the parts that had not changed took a sixth longer. The waves have no figure of their own.

## Where the rest goes

In µs a commit, of the 5.8 in that run. A commit is 1.1 calls.

| | |
| --- | --- |
| the program, with its keys, fields, arguments and answer | 1.6 |
| its look-ups, of which the filter has 0.2 | 0.75 |
| listing keys, and the waves | 1.1 |
| applying the writes: the filter 0.35, the new row 0.3 | 0.95 |
| the log and the history | 0.55 |
| decoding, turns and all else | 0.8 |

## What was tried, and left out

| idea | why not |
| --- | --- |
| loads in place of prefetches, for the records | look-ups kept their share, and the waves took up to twice theirs |
| batches of 16, which fit the nearest cache | the same. A look-up's time seems to be in the branches of its probes, not in memory |
| asking for a key's slot as soon as it is listed | the waves took 10% in place of 7%. A prefetch waits for its walk of the page tables, and loads in one loop overlap theirs |
| no second wave for a key that came lately, as a fare's price | no gain showed, on a very busy machine |
| new rows going only to the filter | not built, [nor later](listed-keys.md). It would spare 0.5 µs here, and as much at each heir. But fills, directories and an heir's warmth all rest on each written key having a record |
| a history that is indexed only when it is asked | not built. A check from five seconds ago would stop all commits for 200 ms |

## Wrong guesses

- We took cache misses for most of the cost. They are a quarter.
- We took the trial's 2 µs for what fusing gives. It also had no record for a new row, no outline in its filter, and no layers between its loop and its table.

## How it is checked

- `TestFlatProgramsDoWhatClosuresDo` runs each random statement fused as well, and half of its schemas now avoid what gives up. In 120 seeds 3,404 fused runs gave the closures' rows, writes and locks.
- `TestFusedCallsGiveWhatFlatOnesDo` compares whole calls, with arguments and results in either format, NULL or malformed.
- The history's model test trails at random, and races its goroutine.
- Seeds must reach both ways, and draw the shortcuts `fused` and `trailing` off as well. Each has two planted bugs. Spot checks run production's commits again with closures.
