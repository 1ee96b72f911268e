# A name could no longer commit, although no run that counted had asked for its outcome

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStaleAttemptForbidsNoName` and `TestRowThatIsSkippedHasItsNameLeftAlone` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A sweeper settled overdue requests in one message. It answered that there were none, since the deadline had been extended before it began. Yet the request got 23505.

**Cause.** To forbid a name is a commit of its own. It was made also by runs that are only guesses: the first attempt on a snapshot that is not fresh, the run by which `BEGIN`
learns what to lock, and runs that take rows to be free which `SKIP LOCKED` then skips.

**Fix.** `Outcomes` ends any such run. It is made again with a fresh snapshot and with the locks that it has wanted so far. A run that had all that, and then conflicts with a
concurrent commit, still leaves its `false`, as does any transaction that fails: the answer must be final before the statement may use it.

**Cost.** A one-message transaction that writes and asks for an outcome takes a round trip more. A statement that locks a row before each call gets its rows one by one.
