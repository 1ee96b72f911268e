# A holder that inserted its row drew before one that had only locked its key

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestHolderThatInsertsItsRowDrawsAfterOneThatDidNot` in `internal/harness/sim`
- **Found by:** a review of [the fix for rows that are updated](writing-holder-draws-too-early-under-spread.md), on real processes

**How it showed.** Under `spread`, a one-message transaction locked a key that had no row, inserted that row, and added an entry. After waiting for a holder that had only locked the key, it stored a lower id and an earlier time, in 41 turns of 41.

**Cause.** The insertion stood for the lock, which was therefore not named in the request. But an insertion locks nothing, so nobody compares its ids and times with those of earlier holders.

**Fix.** Such a lock is named like one on a row that is not written: `lockMustBeNamed` in `txn/locks.go`.

**Cost.** With several adjudicators, a rerun or a round trip for a call that locks a key, inserts it, and takes an id or reads the clock.
