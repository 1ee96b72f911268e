# A node that sent false votes could crash another

- **Kind:** security
- **State:** mended
- **Test:** `TestMemberThatLiesEndsNoOther` and `TestNoMessageOfTheCouncilEndsAMember` in `internal/control`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** A heartbeat that committed an entry which its receiver did not have made Raft panic. So did a message in the receiver's
own name. It takes a member of the council with a bug, or somebody who can pass for one. No client can.

**Cause.** Raft takes such a message as proof that its own log is corrupt.

**Fix.** The council drops a message that no member could have sent (`plausible`), and adopts a proposal only if it is well formed and has
the next number. A member that lies can still have a false revision decided, since Raft does not bear lies. Keep the nodes' keys secret.

**Cost.** None.
