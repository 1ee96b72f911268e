# A claim of a sequence's values that is sent back gets no turn

- **Kind:** promise
- **State:** open
- **Test:** `TestClaimThatIsSentBackGetsItsTurn` in `internal/harness/sim`
- **Found by:** the simulator, with SQL

**How it showed.** Under `spread`, with no fault, a statement that drew from a busy sequence got 57P03 after 7.6 s, from a node that was well (seed 44010484 at 2195ade1). Its node's claims had lost up to 12 tries in a row. In the script a statement gets 53000. Nothing is committed.

**Cause.** A claim that conflicts is run again beside its adjudicator, so claims need not take turns, and a retry reserves no counter unless it sets one (`onlyDraws`).
If the rerun is refused, the claim goes back to its gateway, and races the claims of nearer sites with no place in line. It can lose every try.
The seed was of those in which the simulator refuses all reruns. A node refuses a claim's only if that passes its time, or its client is under suspicion of long reruns. It has not been seen on real processes.

**Fix.** None yet, and none was tried. The retry of a claim could reserve its counter. But a claim is made in a session of its own, for a transaction that may hold a turn or locks,
so the adjudicator would not see a cycle that passes through both. That needs more testing than there was time for.

**Cost.** None.
