# An old password or a revoked privilege works for the first 30 s of a cut

- **Kind:** security
- **State:** limit
- **Test:** `TestOldPasswordIsRefusedAsSoonAsItsSiteIsCutOff` in `internal/sql/session`
- **Found by:** a tester of [the bound](cut-off-site-keeps-old-rights.md)

**How it showed.** A password is changed just after a site is cut off. The old one can still read that site's copy.

**Cause.** The site cannot hear of the change, and believes its copy until that is 30 s old.

**Fix.** None keeps both a stale read that crosses no link and a change of rights that commits without the third site. The site has had the same messages whether or not the password has changed. A superuser can shorten the time, with `tidewater.max_rights_age`.

**Cost.** None.
