# A correlated aggregate took another row's total

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestShortcutsChangeNoAnswer` in `internal/sql/sqltest`
- **Found by:** a tester of SQL against PostgreSQL

**How it showed.** With 70 cards of 700 entries of 1 each, `(SELECT sum(amount) FROM entries e WHERE e.card = c.id)` gave cards 64 and 65 a sum of 42,000, and an `UPDATE` stored that.

**Cause.** The stores summarized the scan of card 63, which left its states in a slot. Only the next scan cleared that slot. The 64th lookup was read ahead, with no scan of its own, so each of its rows counted as card 63's summary.
No test had enough rows to pass both thresholds.

**Fix.** Every way of reading a table hands its row on by `Access.give`, which sets all the slots that the access owns.
`exec.Shortcuts` now lists the shortcuts and their thresholds. The scripts run with none of them, with each left out, and with each taken from the first row on. Those runs also overwrite every slot that an operator does not keep.
`totals.txt` has this case.

**Cost.** None.

**Repair.** Compute again what was stored from a correlated aggregate over 64 or more outer rows.
