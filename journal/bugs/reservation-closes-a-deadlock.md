# A transaction that locked one row was told of a deadlock, beside a client that did not retry

- **Kind:** promise
- **State:** mended
- **Test:** `TestReservationIsNoPartOfADeadlock` in `internal/harness/sim`
- **Found by:** clients on a lab

**How it showed.** Clients got 40001, and went on to other rows. Then they, or others, were told of deadlocks that their order of locks ruled out.

**Cause.** Such a client is taken for a retry, and has its last try's rows reserved, or [their tables](../widening.md). It then waited for a row whose holder waited for that reservation.
A reservation that was still in line gave way in a cycle, but one in force counted like a lock.

**Fix.** If a request for a lock would close a cycle that has a reservation in force, that lease ends.

**Cost.** A true retry that comes to lock a row which it had not reserved can lose its turn. One of the two used to lose a try there in any case.
