# Very slow retries had the writers of a whole table refused, and those of one row three times in four

- **Kind:** promise
- **State:** mended
- **Test:** `TestVerySlowClientHasNoWriterRefusedForWhatItOnlyReads` in `internal/harness/sim`; also `TestVerySlowClientsLeaveARareWriterMostOfTheTime`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A transaction of 10 s that scanned the cards and changed one had the writers of all cards refused. And beside six slow
clients of one card, a write of it every 6 s was refused 44 times in 60.
A connection that had lost twice also got the lease for its next transaction, whatever that was (`TestOnlyARetryGetsALongLease`).

**Cause.** [A long lease](very-slow-transaction-never-commits.md) covered what was only read, if any row of the table was written. Its debt
went by the second that a refused commit had waited, and its rest ended once the row had been idle for half a second.

**Fix.** It covers only the rows that are written or locked. One commit that meets it leaves the debt of the whole lease, and its rest never
ends early.
The two losses must have a written row in common, and the third try must begin as the second did.

**Cost.** A transaction of over 4 s that only reads rows that others keep writing [cannot win](transaction-without-a-lease-never-commits.md),
also if it writes other rows of their table.
