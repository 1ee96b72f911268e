# After a `RESTART`, an open transaction was given a value that another had

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOpenTransactionKeepsNoValueThatAnotherHasPutAside` in `internal/harness/sim`, and `TestMessageDrawsFromTheSeriesOfARestartInItsMidst`, `TestSetvalOfASequenceThatWasMadeAgainConflicts` and `TestOpenTransactionDrawsByTheNewestDefinition` in `internal/sql/session`
- **Found by:** a tester, on real processes

**How it showed.** A sequence was restarted at its next free value. Seconds later two clients drew that value, and both committed. One had a transaction open from before, and wrote nothing.
Such a transaction also drew from a sequence that had been dropped and made again, set it in vain, and passed a newer `MAXVALUE`.

**Cause.** A draw went by the series and the definition of its snapshot. Only a writer's commit checked those.

**Fix.** After each draw from a claim or a block, the site is asked whether the series has ended. A claim is a commit, so the site then has all that was acknowledged before it.
An open transaction gets 40001, and a message starts again. Each later statement draws by the newest range that its site has.

**Cost.** Two loads from memory for each such draw, and a local read after any sequence has been changed. PostgreSQL gives a value of the new series where this gives 40001.
