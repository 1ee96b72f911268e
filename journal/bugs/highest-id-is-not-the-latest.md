# The entry with the highest id was not the latest, even under a row lock

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCallThatLosesAHotRowDrawsAgain` and `TestRowsWrittenOneAtATimeAreNumberedInOrder` in `internal/harness/sim`
- **Found by:** an outside review of 099e3b7

**How it showed.** Six clients posted 300 to a wallet under its lock, and the running balance said 274 to 287. Across sites, a reader of `id > last` saw 12 of 30 rows that were written one at a time.

**Cause.** A call that was run again, or amended, kept its first `nextval` and `clock_timestamp()`. And each node drew from a block of its own.

**Fix.** [Sequences and the clock are ordered](../sequences.md).

**Cost.** Inserts that share a sequence are run again beside the adjudicator. Some transactions pay a round trip.

**Repair.** Recompute whatever took the highest id or time for the latest. The change feed has the true order.
