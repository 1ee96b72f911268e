# At a site that is cut off, an old password or a revoked privilege still reads the old copy

- **Kind:** security
- **State:** open
- **Test:** `TestOldPasswordIsRefusedAtASiteThatIsCutOff` in `internal/sql/session`
- **Found by:** a review of the documented limits

**How it showed.** A password is changed during a cut, and the old one still gets in at that site. It can see the node's status, and read what the site had, under `max_staleness`.
A revocation does not arrive either. Neither can write, or [outlast the cut](old-password-outlasts-a-cut.md).

**Cause.** The site cannot hear of the change, and goes by its own copy.

**Fix.** The argument that there is none falls: the site could refuse. To try: rights hold under a lease of some seconds, which each fresh snapshot renews, and a change that takes one away
is answered once every node has it or has lost its lease. Not built: a site that is cut off would then serve no stale read and no status but to `tidewater`, and the manual promises both.

**Cost.** None.
