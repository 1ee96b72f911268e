# `tidewater.changes` can take over 10 s while other large messages arrive slowly

- **Kind:** promise
- **State:** open
- **Test:** `TestLostQuestionIsNotAwaitedBehindOtherMessages` in `internal/txn`

**How it showed.** Once, calls took 5.8 and 10.8 s at nodes that had just returned. That was never reproduced, so the cause below, which the
test shows, may not have been theirs.

**Cause.** A large commit may take any time to cross a narrow link. So while a large message trickles in from a holder that was asked, the
call neither asks again nor runs out of time. But the transport does not say which message that is. If the question or its answer was lost,
the call waits for as long as others keep trickling in, as they can while a node catches up. A cancel request or `statement_timeout` ends
it.

**Fix.** None yet. A fixed deadline would keep a reader behind a narrow link from ever passing a large commit, and to ask again puts a
second copy on that link. Left to try: have the holder confirm a question with a short message, and wait longer only for one that was
confirmed.

**Cost.** None.
