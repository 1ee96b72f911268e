# `tidewater.changes` could take over 10 s while other large messages arrived slowly

- **Kind:** promise
- **State:** mended
- **Test:** `TestLostQuestionIsNotAwaitedBehindOtherMessages` in `internal/txn`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Once, calls took 5.8 and 10.8 s at nodes that had just returned. That was never reproduced, so the cause below, which the
test shows, may not have been theirs.

**Cause.** A large commit may take any time to cross a narrow link. So while a large message trickled in from a holder that was asked, the
call neither asked again nor ran out of time. But the transport does not say which message that is. If the question or its answer was lost,
the call waited for as long as others kept trickling in, as they can while a node catches up.

**Fix.** A holder announces an answer of over 16 KiB by the stream of pings, and only such an answer is waited for. Meanwhile the gateway
asks that holder for nothing each second. If that answer comes first, the large one was lost, and is asked for again
(`TestLostAnswerIsNotAwaitedBehindOtherMessages`). A large answer that is on its way still takes as long as the link needs for it, and for
what is queued before it.

**Cost.** A new message between nodes, in format 7.
