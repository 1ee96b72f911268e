# A hand-off's backlog cost clients their locks

- **Kind:** promise
- **State:** mended
- **Test:** `TestLockThatIsReassertedBehindABacklogIsKept` in `internal/adjudicator`
- **Found by:** a review of the change before its release

**How it showed.** A gateway reasserted a lock at once, behind over half a second of requests. The lock was revoked, so its client would
have got 40001.

**Cause.** A new adjudicator gives the gateways one lease to speak. Since it reads [its backlog](../backlog.md) in short turns, that time
ran out between two of them, with the gateway's word still unread.

**Fix.** It runs out only once all that arrived within it has been read.

**Cost.** If a node is lost, new locks wait for that much of the backlog too.
