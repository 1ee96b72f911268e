# A node that sends false votes can crash another

- **Kind:** security
- **State:** open
- **Test:** `TestMemberThatLiesEndsNoOther` in `internal/control`

**How it showed.** A heartbeat that commits an entry which its receiver does not have makes Raft panic. It takes a member of the council with a bug, or somebody who can pass for one. No client can.

**Cause.** Cores trust a peer's message once it is well formed.

**Fix.** None was tried. `stepCouncil` could drop a message that contradicts its own log, which would stop this panic. A member that lies could still decide a false
revision, since Raft does not bear lies. Keep the nodes' keys secret.

**Cost.** None.
