# NOWAIT and SKIP LOCKED called a row locked that nobody had locked

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestNoWaitGetsTheRowOfAnEarlierTry`, `TestNoWaitGetsAFreeRowWhateverItsDebt` and `TestAnotherStatementIsNotTakenForTheRetry` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** With no transaction open, after earlier locks had kept a writer waiting. Or while another connection, which had once got 40001 on the row, ran a transaction on another table.

**Cause.** A row counted as locked for its debt, and for a retry's reservation. That is only a guess, since any next transaction of the connection was taken for the retry.

**Fix.** Only a lock counts. A request that meets a retry's reservation waits for its end, and is refused only if the retry has really locked the row by then. On a row in debt it is granted, but keeps
no commit out. After one 40001, a transaction that begins otherwise is not taken for the retry. The judge of `tidewater check` has lost its excuse for the case.

**Cost.** `NOWAIT` and `SKIP LOCKED` can wait for a retry's lease, of about 1.5 s or for a slow one 4.5 s. On a row in debt, a plain writer can cost them a 40001.
