# The holder of a row that serves as a mutex did not see what the last holder had written

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestHolderSeesWhatTheLastHolderDid` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** Workers read a setting, locked an order `FOR UPDATE`, and looked in another table for its payment. On real processes, 26 times in 104 they were shown none although it had been acknowledged,
and would have paid again. They got 40001 only at their `COMMIT`.

**Cause.** A later `FOR UPDATE` moved the snapshot only if the locked row itself had changed.

**Fix.** A grant names the last commit that had the lock and wrote anything. A serializable snapshot moves past that, or else the statement gets 40001. `REPEATABLE READ` keeps its snapshot, as in PostgreSQL.
At first every wait moved it, but then a `NOWAIT` that only looked could abort the next holder early. Of 140 such workers' turns under faults, none is now shown too little, and one gets 40001.

**Cost.** A check of the transaction's reads against the stores, when a lock has changed hands since its snapshot.
