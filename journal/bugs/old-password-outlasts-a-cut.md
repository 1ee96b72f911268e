# A connection made with an old password at a node that was cut off outlasted the cut

- **Kind:** security
- **State:** mended
- **Test:** `TestProvisionalLoginEndsIfItWouldHaveBeenRefused` in `internal/sql/session`
- **Found by:** a review of [an earlier fix](old-password-at-a-restarted-node.md), on real processes

**How it showed.** One node was cut off while a role got a new password and `NOLOGIN`. The role logged in there with the old one, waited for the node's return, and read what had been stored since.

**Cause.** A provisional login was confirmed by its role's OID and its settings alone.

**Fix.** Its password and its right to connect are compared too. While the cut lasts, it can still read the node's old copy under `max_staleness`.

**Cost.** Such a connection must also be made anew if its password is changed after the login, and before its first use.
