# Under `spread`, a holder that wrote its row drew before one that had only locked it

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestHolderThatWritesItsRowDrawsAfterOneThatDidNot` in `internal/harness/sim`
- **Found by:** a tester of the core, on real processes

**How it showed.** One-message transactions locked a wallet and added an entry, and half of them updated the wallet too. One turn in ten stored a lower id and an earlier time than the turn before.

**Cause.** [An earlier fix](mutex-row-does-not-order-draws.md) left the locks on rows that a first try writes to its adjudicator. But one of several does not know a holder that wrote nothing there, and whose commit another decided.

**Fix.** Such a try is made again, beside its adjudicator or with its locks, like any other that draws under a lock: `mustDrawUnderLocks` in `txn/order.go`.

An `UPDATE` without a lock can still draw below such a holder under `spread`. It locks nothing, so no order is promised. Running every call that updates and draws again put that in order too, in the simulator, but all of them would pay.

**Cost.** With several adjudicators, a rerun or a round trip for a call that locks a row, writes it, and takes an id or reads the clock. It was not measured.
