# A transaction of over 4 s never commits if it only reads a busy row, and writes elsewhere

- **Kind:** promise
- **State:** limit
- **Test:** `TestTransactionThatGetsNoLeaseWins` in `internal/harness/sim`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It gets 40001 at every try. Nothing is lost or wrong. If it reads that row `FOR UPDATE`, or at `REPEATABLE READ`, it
commits.

**Cause.** It gets [no lock](very-slow-transaction-never-commits.md) on what it only reads. Transactions of over 40 s got none at all,
and now do.

**Fix.** None is possible within the contract. It aborts such a transaction for any commit to what it read, so the row's writers must stay
out for a whole attempt. They must be answered within 10 s, so they would have to be refused. That was tried: a scan of 60 s then won at its
third try, and every write to the table was refused for that minute. A role that may only read could so stop all commits, which no client
may. To end its tries with 54000 after five was tried too, and taken out. A connection cannot tell a retry from another slow transaction, so
plain conflicts got an error that clients do not retry.

**Cost.** None.
