# Under `spread`, a holder that wrote its row drew before one that had only locked it

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestHolderThatWritesItsRowDrawsAfterOneThatDidNot` in `internal/harness/sim`
- **Found by:** a tester of the core, on real processes

**How it showed.** One-message transactions locked a wallet and added an entry, and half of them updated the wallet too. One turn in ten stored a lower id and an earlier time than the turn before.

**Cause.** [An earlier fix](mutex-row-does-not-order-draws.md) left the locks on rows that a first try writes to its adjudicator. But one of several does not know a holder that wrote nothing there, and whose commit another decided.

**Fix.** Such a try is made again, beside its adjudicator or with its locks, like any other that draws under a lock: `mustDrawUnderLocks` in `txn/order.go`.

An `UPDATE` without a lock can still draw below such a holder under `spread`. It locks nothing, so no order is promised. Running every call that updates and draws again put that in order too, in the simulator, but all of them would pay.

**Cost.** With several adjudicators, a rerun or a round trip for a call that locks a row, writes it, and takes an id or reads the clock.

It was measured roughly, before and after by turns: three nodes under `spread` on two cores of a busy machine, and clients that lock a wallet, update it, and insert an entry without a pause. Each figure is one run's p50 in seconds.

| clients | entry | wallets | before | after |
| --- | --- | --- | --- | --- |
| 9 | a time | each its own | 0.27, 0.27, 0.27 | 0.26, 0.28, 0.26 |
| 9 | a time | one | 0.27, 0.26, 0.27 | 0.27, 0.26, 0.26 |
| 9 | a serial key | each its own | 0.35, 0.36, 0.35 | **1.44**, 0.24, **1.94** |
| 9 | a serial key | one | 0.24, 2.16, 1.28 | 1.28, 0.23, 2.00 |
| 60 | a serial key | each its own | 0.37, 0.38 | 0.25, 0.26 |
| 60 | a serial key | one | half or more got 53000 or 57P03 | 0.24, 0.24, and no error |

So calls that share only a sequence can now commit as slowly as those that share a hot row, at 5 to 7 a second. Why some runs do and others do not was not traced.
