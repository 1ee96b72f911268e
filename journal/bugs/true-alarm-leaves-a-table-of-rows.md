# A failed spot check left some tables of rows in place

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestTrueAlarmEmptiesEveryTableOfRows` in `internal/harness/sim`
- **Found by:** a review of 0.3.0

**How it showed.** After an alarm, the third voter at home kept its suspect table, and as the warmest was the likeliest successor.

**Cause.** The gateway told only the adjudicator and its two heirs, and only once.

**Fix.** It tells every node, each second for ten minutes. A table that was begun after the commit stays.

**Cost.** A small message a second to each node, after an alarm.
