# Typed programs

## The problem

A [call](calls-and-ranges.md) runs on the adjudicator's one thread, so its cost is the cluster's ceiling. A prototype had run `tap`, assembled by hand, in 0.38 µs.
The goals were 1 µs for a fare and 10 for a ledger's payment, from the bytes of the arguments to those of the writes and the answer. **Both are missed.**

`go test ./internal/sql/session -run - -bench Rerun` times just that, on a source that costs nothing. Its first profile of a fare was flat:

| | share |
| --- | --- |
| around the function: decoding, role, plan, parameters, answer, result | 33% |
| the attempt's buffer of rows, with four reads of the schema's keys | about 18% |
| keys and rows, encoded and decoded | about 18% |
| closures calling closures, fifteen deep for one `UPDATE`, and the expressions | the rest |

A payment made 129 allocations, and an edit of one `jsonb` row 107.

## The options

1. **A second engine**, with registers and a buffer of its own, that takes a whole function or none of it. That is the prototype. To take a real ledger it needs
   triggers, foreign keys, `ON CONFLICT`, sequences, joins and sorts a second time, and one statement that it lacks loses all the gain. It was not built.
2. **Instructions on the slots of the ordinary code** (`sql/typed`). This is what we chose. What has no instruction is a call of its closure, so every function gains for its
   straight parts. An instruction that meets an overflow, a failed check or an old row gives up with nothing written, and the closure does that one step. So no error is made in two places.
3. **Cheaper values**, for both ways. We did that too, and for a ledger it gained more than the machine.

The planner builds closures, and wraps them in dozens of places. A note on how to compile one is therefore kept with the closure's address (`typed.ID`).
Code that wraps the closure needs to know nothing of programs: the note lapses, and the statement is merely not typed.

## What each step gains

In µs, the best stretch of 100 runs, with the binaries in turn five or six times. The virtual machine was shared, and ran at one of two speeds, 1.7 times apart,
as the other thread of its core was idle or busy. Each cell has the figure for both, where both were met. No quiet machine was measured.

| | fare | payment | `jsonb` edit | three plain statements |
| --- | --- | --- | --- | --- |
| before, as a rerun | –, 5.5 | 21, 36 | 10.5, 18.5 | 3.0, 5.1 |
| programs, patches, and `RETURN NEW` without a row | 2.8, 4.5 | 18, 31 | 9.7, – | 2.9, 4.7 |
| small numerics in their values; a reader for stored `jsonb` | the same | 15, 26 | 6.0, 10.1 | the same |
| no hashes in small attempts; strings from slabs | 2.6, 4.4 | 13, 22 | 5.9, 10.1 | 2.7, 4.4 |
| as a call: the template decoded, the schema's keys remembered | 2.2, 3.7 | –, 22 | | 2.3, 3.8 |
| role, plans and barriers checked once; plain reads not recorded | **1.9, 3.2** | | | **2.0, 3.2** |
| for comparison: the fourth row with `OnlyClosures` | 3.2, 5.4 | 15.6, 26 | 6.6, 11 | –, 4.9 |

So **the machine by itself gains 10 to 20%**, and all steps together 1.6 to 1.8 times. A fare allocates nothing, a payment 37 times and an edit 43.
In a node a fare's routine took 6 to 8 µs before the last step, with its table of rows and cold caches.

Elsewhere (`BenchmarkManyRows`): a sum of numerics is 1.6 times faster, and an update of rows with a `jsonb` twice. Dividing numerics is 7% slower, since a small one must first be made
a decimal. Planning a statement takes 8% longer.

## Wrong guesses

- We expected the closures to be most of the cost, and they were a fifth. What is left has no item above 13%, which is the machine's own loop. A fare reads seven times and writes three
  through the same general code for keys, rows and writes as any statement. To reach 1 µs that code would have to be bypassed, which is option 1.
- We thought that a typed program needs no watchdog, as it has no loop. But one that calls closures has. So a routine takes only plans whose built-in functions are on
  a short list (`plan/watched.go`), has an eighth of a rerun's work, and refuses a parameter such as `1e99999` unread. One that overruns rests for 1,024 calls.
- We then thought that this list was enough. [Constants and a char's spaces](bugs/call-stalled-the-adjudicator.md) got past it, so now the clock ends a call too.

## What is left

- A call has since become one [flat program](flat-programs.md), which does without most of what is around its function.
- Statements of several rows have no programs, and so an update of many rows decodes and encodes all their columns.
- Profile-guided optimization suits a profile of so many small calls, and was not tried here.

## How it is checked

`TestTypedProgramsDoWhatClosuresDo` makes up schemas, functions and statements, and runs each both ways. Every call of the `Tx` must be the same and in the same order, with its
mode, columns and delta, and so must every notice, row and error. `-typed-seeds 1000` runs it long. `go test ./internal/sql/sqltest -closures` holds the closures alone to PostgreSQL's recorded answers, and
a quarter of the simulator's seeds run without programs.
