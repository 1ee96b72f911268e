# A call that had committed, or might have, was reported as rolled back

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCallThatMayHaveCommittedIsNeverReportedAsRolledBack` in `internal/sql/session`
- **Found by:** a review of the change before its release

**How it showed.** A loop gave a call back, and the request failed as the session read it again. A cancelled parse or a node without memory can do that.
If the call's fate was unknown, the client got that error. If it had committed, the client could get 23505. Either says that nothing has committed.

**Cause.** Only a call with an answer was taken for one that may have committed. And even then the request's earlier statements were run again, to be rolled back.
They met the call's own writes, and their error came first.

**Fix.** In both cases nothing more is run, and the client gets 40003.
