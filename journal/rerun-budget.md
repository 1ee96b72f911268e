# No rerun stalls the adjudicator

## The problem

A rerun was bounded in steps, and a step was a row or a turn of a loop. The size of an expression counted for nothing, and
17 nested `BETWEEN`s evaluate their operand 131,072 times. So 542 bytes stopped all commits for 20 s. There are three
problems in that: the meter missed work, nothing stood behind the meter, and even honest reruns of 2 ms add up.

## The meter (3c5b745)

- **Expressions pay by construction.** To count each node as it runs would cost as much as the node. The planner's one
  constructor adds up a debt instead, and wraps every sixteenth node or so in a payment. A new kind of node needs no thought.
- **`BETWEEN`, and comparisons of rows,** evaluate a large operand once. Small ones are still repeated, so that keys serve them.
- **Compiling is not metered, but moved.** A rerun that needs a statement parsed or planned, or a catalog decoded, returns a
  function that does so. The adjudicator runs that aside, and waits for it as for a store. Only a schema change still
  compiles on its thread.
- **A filter** has 8 µs for one row, beyond which the row matches.

## Stopping it from outside (3c5b745)

Go cannot end a goroutine. We weighed three ways, and built the last.

- *Look at the clock in the meter.* That catches a low estimate, but not a call that never comes back to the meter.
- *Run it on another goroutine, and stop waiting.* Two trips through the scheduler cost more than most reruns.
- *Run it in a coroutine.* `iter.Pull` switches directly. A watchdog stops a rerun by calling its `yield` for it, which
  wakes the adjudicator. The abandoned rerun finds an empty database from then on, and its result is dropped.

`BenchmarkAdjudicatorsMachine`, two runs each on a noisy machine, in ns of the core for a request:

| traffic | reruns | 4d04225 | meter and watchdog |
| --- | --- | --- | --- |
| `peak` | 7% | 1,780 and 1,621 | 1,699 and 2,051 |
| `guarded` | 89% | 3,738 and 3,604 | 4,274 and 4,517 |

So a rerun costs about 0.8 µs more. The meter is about 50 ns of that. A rerun is stopped after 4 to 6 ms, and on a busy machine
that happens to one or two innocent ones in 8,000. So it is sent back only at its third stop.

This leans on `yield` working from another goroutine, which Go's documentation neither promises nor forbids. A test would show a change.

## Many reruns (3c5b745)

A share of the time for each role would have capped an honest application with heavy transactions, on an idle thread. A
share for each connection is no bound. And a hostile client often has the application's own role. So the first cut is by
cost: each turn of the core has 1 ms for work beyond 128 µs a rerun. After that cheap reruns still run at once, and costly
ones queue for later turns, which follow at once if nothing else is to be done. Only that queue goes by role.

## Figures

Three nodes on three shared cores. 100 connections at west conflict on 25 rows, with SQL that is costly only in a rerun. Four at
east rerun a hot row of their own. These are the waits of the four, in ms, for 5 s; the floor is 70. For the last rows
the meter was left wrong, as at 7415db6, which did not charge for writing out `1e99999`.

| the attack | commit | victim's role | p50 | p99 |
| --- | --- | --- | --- | --- |
| none | 6106dbe | | 71 | 75 |
| just within the allowance | 6106dbe | the same | 74 | 83 |
| endless | 6106dbe | the same | 73 | 81 |
| unseen by the meter | 38c3912 | the same | 71 | 2,633 |
| | 958e1a1 | the same | 109 | 263 |
| | 958e1a1 | another | 105 | 127 |
| | 6106dbe | the same | 72 | 135 |
| | 6106dbe | another | 71 | 114 |

## What we guessed wrong

- That suspecting a role was enough. Its good reruns then queued behind three stops of each bad one. Now stopped ones go
  last, and sessions that have lately been sent back count as a client of their own.
- That one stop in each turn was harmless. A commit passes several turns, and waited 35 ms more. A client that is both sent
  back and stopped now has no reruns for a moment.
- That the built-in functions' estimates were right within ten times. `TestWorkEstimates` tries the functions and
  casts on awkward values, and found 18 beyond sixteen times: `to_char` was 1,582 times too low. Four are left, of which `timezone`
  is the worst at about 100. It does not try operators, aggregates or sets.
