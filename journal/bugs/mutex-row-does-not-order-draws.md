# A lock on a row that nobody wrote did not order ids and times

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestDrawsUnderALockOnARowThatNobodyWritesAreInOrder` and `TestHolderThatHasLostItsRowCommitsNoEarlierId` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** Six clients locked one row `FOR UPDATE` and then added to an outbox, in one message. Where they claimed their ids, as with `current_setting` in the statement, 16 of 92 committed
after a higher id, and a reader of `id > last` missed 3. About half committed after a later `clock_timestamp()`.

**Cause.** A one-message attempt draws at its gateway, and has its locks only for the moment of its decision. The order rested on the conflict check, which sees only writes.

**Fix.** An adjudicator remembers the last commit that had each row locked. An attempt that read the clock or used a claim is aborted if a row that it locks or writes has had
another holder since its snapshot. A lock is granted with a snapshot that has its last holder. Under `spread`, and in a retry, such an attempt is made again beside its adjudicator, or else with its locks.

With that mended, a reader still missed one row in 460 under faults. An interactive holder's `COMMIT` was under way when its lock was revoked, or a call took the row before a new adjudicator
had heard of the lock. Now such a lock is not reasserted, and a commit that has drawn under locks which it has lost gets 40001.

We did not simply run all such calls beside the adjudicator: a key that is made from the time would cost each a read of a store, even with no rival.

**Cost.** A map entry for each row that a commit had locked, of at most 131,072. Under `spread`, a rerun or a round trip for a call that draws under a lock on a row that it does not write.
