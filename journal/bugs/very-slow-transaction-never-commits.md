# An interactive transaction of over 4 s never commits on a row that others keep writing

- **Kind:** promise
- **State:** open
- **Test:** `TestVerySlowTransactionWins` in `internal/sim`

**How it showed.** It gets 40001 at every try. Nothing is lost or wrong, and the contract promises a win only to attempts of under a second.

**Cause.** To let it win, the row's writers must wait for all of its attempt. They are promised an answer within 10 s, and a commit of several rows may meet two reservations.

**Fix.** Leases [now grow](slow-transaction-never-commits.md) to 4 s. Up to about 7 s could be had if no commit ever met two long ones. Beyond that, one of the two promises must go.
Split the transaction, or write the busy row in one of its own.

**Cost.** None.
