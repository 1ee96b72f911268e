# After a second, `FOR UPDATE` gave a second client a row that the first still had

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLockOutlastsItsWaitersAndKeepsTheirOrder` in `internal/harness/sim`; also `TestLocksOfASilentNodeAreReleasedAndItsHolderIsTold`
- **Found by:** an outside review of 099e3b7

**How it showed.** Two workers both saw a payment as new, and could both call its provider. Only one committed. A one-message `FOR UPDATE` that did not write
its row waited for nobody, and cost the holder a 40001.

**Cause.** A lock was a reservation, with a lease of a second. A one-message request did not name the rows that it had only locked.

**Fix.** [A lock lasts](../lasting-locks.md) until its transaction ends, and a request names its rows.

**Cost.** A client that may lock a row can keep its writers waiting, as in PostgreSQL.
