# After a power loss, eight good nodes waited for ever for the ninth

- **Kind:** hang
- **State:** mended
- **Test:** `TestRecoveryCanDoWithoutAnotherNode` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** One machine came late. Another started, and died for good before it had testified. The first then came, and the cluster never committed again.

**Cause.** Whoever testifies for a recovery without some member stops listening to that member, and does so for one at most. That was never taken back,
so no recovery could do without a second, although the first had returned.

**Fix.** To forget the promise would be unsafe. The ignored member may hold a vote or an acknowledgement of a process that has since lost it, and could
complete a majority with ours. But such counts live only in its Raft node, and only for one term. So a member that finds itself ignored gives up its seat. Another listens
to it again once a ping shows it without a seat, and echoes a ping that was sent after the last promise (`TestOldPingDoesNotEndTheIgnoring`). Every process for whose
successor that one has testified had ended by then. The member can come back only by a recovery, in a new term, in which no such process can have sent it anything.

**Cost.** None.
