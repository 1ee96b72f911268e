# A statement whose retries use up its time gets 55P03, though no row is locked

- **Kind:** promise
- **State:** open
- **Test:** `TestRetryOverASlowLinkBlamesNoLock` in `internal/harness/sim`
- **Found by:** the referee, and a build that printed each step of every slow request

**How it showed.** Over links that took seconds, or beside a schema change every second or two, one-message transactions got 55P03 after 10 s. Its text blames other transactions.
The answer is in time, and nothing is committed. But the client is told to pause, where at a slow site it should go to another.

**Cause.** A transaction that the adjudicator cannot run again, or that a schema change has aborted, asks for a turn before each further attempt. That wait ends as one for a lock does.
So whatever has taken the statement's time, the error is 55P03 if the time ends in such a wait, or just after one. In the test, the request for the turn is still crossing the link.

**Fix.** None has been built. A gateway does not know whether its request is in line behind a lock, behind other retries, or only on its way. Left to try: give 57P03 if the node's own frontier lags.
53000 would fit the other cases, but is promised within 2 s.

**Cost.** None.
