# A read can see a commit whose writer never got its acknowledgement

- **Kind:** promise
- **State:** limit
- **Test:** `TestReadSeesOnlyAcknowledgedCommits` in `internal/server/pgwire`
- **Found by:** the outside review of 0f3ed47

**How it showed.** We promised that a read sees no commit that was never acknowledged (P4). Whenever a client's connection or node is lost
just after a commit, others read what that client was never told of.

**Cause.** The acknowledgement is a message, and the network can lose it.

**Fix.** None is possible, given the promise that a read sees every acknowledged commit (P3). Take two runs that are the same until the node
sends the acknowledgement, after which the client is cut off. In one the acknowledgement arrives, and in the other it is lost. No node can
tell them apart, so a later read gets the same answer in both. If it lacks the commit it breaks P3 in the first run, and if it has it, it
breaks P4 in the second. The read could wait for the client to confirm, but that breaks the 10 s of P23, and lets one client stop all
others. What holds instead is that a read sees only commits that are decided and durable in two sites (P5), and that `tidewater.outcome`
gives the acknowledgement again.

**Second reading.** It stands. To have the client confirm only moves the doubt to that message.

**Cost.** None.
