# SQL in the simulator

## The problem

The simulator's clients ran small programs of their own, with their own rerun and their own amendment. SQL was tested on a database in memory, which has
no faults and no adjudicator. So the planner, real reruns and faults met only on real processes, where nothing replays. A review counted that
the simulator had found 64 of 467 bugs, and that it ran none of what a cheaper commit path must change. [docs/internals/testing.md](../docs/internals/testing.md#the-simulator) says how it works now.

## What stood in the way of a replay

Less than we had feared. The executor and the planner had no goroutine and no clock, and a search for loops over maps found none whose order reaches an ordinary statement's writes.

| source of chance | now |
| --- | --- |
| timeouts, a request's age, the pauses of an index build | `sched.Env` |
| the goroutine that claims a sequence's values | `sched.Env`, as a coroutine |
| seeds of `random()`, the id of a schema, the janitor's name | `sched.Env` |
| plans and functions that are cached weakly: one that is collected is compiled again, and a rerun goes round once more | `sched.Weak`, which the simulator pins |
| the watchdog of reruns | left out; reruns are bounded by their count of work |
| the parser's child processes, the governor's slots | left as they are: they take real time, and no simulated time passes meanwhile |

`testing/synctest` would have needed no change to sessions, but it works only in tests, and does not fix the order in which goroutines run.
The test of replays runs the collector at odd moments in one of its runs. 60 further seeds of SQL gave the same trace twice that way.

## The oracle

| option | for | against |
| --- | --- | --- |
| audit the money | independent of the engine | blind to a wrong answer, or a stale decline |
| a model of each application, written in Go | independent too | a second copy of every function; nothing for a script's own SQL; no index entries |
| **the same SQL again, alone, on a plain engine** | any statement; compares bytes; later holds a typed program against today's engine, write for write | shares the planner |

We took the first and the last. The model's rows are the log's, and its own writes are taken back after each transaction. So one wrong commit gives one failure, at its place.

**Values that are drawn.** The model cannot repeat a serial id or a reading of the clock. To feed them in would need hooks in the code that orders them, which was being rewritten, and
values for commits that no client heard of. So a naming rule marks such columns. Their tables are compared as the change feed shows them, and their indexes only by the number of entries.

**Commits that nobody heard of.** The simulator's own programs sign each value. SQL does not, so each unclaimed commit is tried against the transactions in doubt at its gateway. That also
finds a request that commits twice, and one that commits after an error.

**Locks.** The model notes which rows a statement locks, inside functions too. Before locks lasted, that check failed in 2 of 40 seeds, as it should.

## Poison

Pebble has such checks behind a build tag, which costs a release nothing. But then a plain `go test` and `tidewater simulate` would go without. We took a flag: one load and a branch that is
never taken, at about a dozen places of a commit. That has not been timed. A poisoned buffer is not used again, since its next user mostly writes much the same bytes there, and would hide the stale reference.

## Figures

A seed of SQL took 0.94 s of CPU on a busy machine, where one without took 0.28 s (100 seeds each). No one part stands out: each process that starts parses and compiles anew.

Bugs that only these seeds can reach, with `simulate --sql`, which was stopped after five failures:

| planted bug | failing seeds | checks |
| --- | --- | --- |
| an amended numeric loses an addend | 5 of 20 | audit |
| an amended `UPDATE` returns the old value | 5 of 62 | clean |
| a plan outlives its definitions | 6 of 15 | once, clean, serial, audit |
| an `UPDATE` hides its last column from the check by column | 6 of 25 | clean |
| a replay compares no results | 6 of 36 | clean, audit |
| claimed values of a sequence outlive their snapshot | 4 of 50 | drawn |
| an answer's buffer is recycled before it is sent, which only poison shows | 6 of 6 | a panic |

The package's tests took 396 s of CPU, against 496 s without seeds of SQL, without invariants and with the collector's default pace (one run each, side by side). The gain is the collector's, which now runs an eighth as often.

## What it found

About 3,000 seeds of SQL and 1,500 others, while sequences and locks were being rewritten:

| seed's failure | cause |
| --- | --- |
| an answer after 11.1 s | each step after a wait for a lock got new time. Mended |
| two transactions with one `clock_timestamp()` | [timestamps that are astray](bugs/clock-loses-its-order-while-timestamps-are-astray.md). Open |
| twelve clients all waited, with no fault | [a deadlock across two adjudicators](bugs/lockers-and-writers-stand-still.md) |
| a calm run stood still for 5 s | the check was of the old rule: a slow client now keeps its locks |
| a gap in a log above what is durable | the invariant took a second copy of some entries for a run after a gap |
| a node had not read all rows after 30 s | the audit looked up each of a thousand postings by itself, at a busy node |

## What we guessed wrong

- We expected the first seeds of SQL to fail at once. They did not, so we planted bugs to learn whether the oracle could fail at all.
- An invariant said that a node's revisions only rise. Two scripts showed otherwise: two sites that lose their disks give revisions out again. The epoch's number comes first.
- A dead process's clients were unwound by a panic. SQL catches panics and reports a bug, and a sequence lets go of a mutex around its wait. So a dead client's context now ends first.

## What is left

Advisory locks, notifications, temporary tables and the recall of a sequence's values still use real goroutines, and `test/lint/sched_test.go` lists them. Faults that stay and the operator's stories
have no SQL. Locks are judged only where there is no fault. *Durable* looks for the marks of the simulator's own values, so seeds of SQL lack it.
