# `tidewater check` does not judge row locks for 30 s after any fault

- **Kind:** test
- **State:** open
- **Test:** `TestLocksAreJudgedSoonAfterAFault` in `internal/check/judge`

**How it showed.** Its faults follow each other more closely than that, so in a run with faults its rules for turns, `NOWAIT` and `SKIP LOCKED` hardly ever apply. Lost updates are always judged.

**Cause.** A new epoch may lose a lock, and the adjudicator goes back to its best site some time after a fault. The judge does not know when epochs began.

**Fix.** Its other excuse, for [a free row that is called locked](nowait-finds-free-row-locked.md), is gone. Left to do: to record the epochs, and excuse only a transaction that spans two.

**Cost.** None.
