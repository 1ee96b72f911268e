# A transaction of over 40 s never commits on a busy row, nor one of over 4 s that only reads it

- **Kind:** promise
- **State:** open
- **Test:** `TestTransactionThatGetsNoLeaseWins` in `internal/sim`

**How it showed.** It gets 40001 at every try. Nothing is lost or wrong. With `LOCK TABLE` first, it commits.

**Cause.** It gets [no long lease](very-slow-transaction-never-commits.md). One of over 40 s would break the promise of five tries to
others. One for readers would let a role that may only read have all writers refused.

**Fix.** To end its tries with 54000 after five was tried, and taken out. A connection cannot tell a retry from another slow transaction, so
plain conflicts got an error that clients do not retry.

**Cost.** None.
