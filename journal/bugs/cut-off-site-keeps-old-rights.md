# At a site that was cut off, an old password or a revoked privilege worked for as long as the cut

- **Kind:** security
- **State:** mended
- **Test:** `TestOldPasswordIsRefusedAtASiteThatIsCutOff` in `internal/sql/sqltest`, and `TestCopyAgesInACutAndNotWhileNobodyCommits` in `internal/harness/sim`
- **Found by:** a review of the documented limits, and a tester for the pages of a restarted node

**How it showed.** A password was changed during a cut, and the old one still got in at that site. It could see the node's status, and read what the site had, under `max_staleness`. A node that restarted with no peer in reach opened `/metrics`, `/status` and `/traffic` to a role that had been dropped while it was down.

**Cause.** The site cannot hear of the change, and went by its own copy, of any age.

**Fix.** A role is served from the site's own copy only while that is at most 30 s old, by the same dating as a stale read. That holds for a login, for the pages, for a read under `max_staleness`, and for statements that need no snapshot. A node that has not been in touch since it started cannot date its copy, and believes none of it. One that hears most of the council, and knows of no newer frontier, has missed nothing: without that, a tester's cluster with full disks refused all its metrics. `tidewater` is exempt, since its password is in a file. A superuser can set another bound for a role, `tidewater.max_rights_age`.

We had called this a limit, by this argument: a site that is cut off gets the same messages whether or not a password has changed, so it must refuse both logins or neither. That is true, and only shows a price. A lease, for which each change of rights waits, would close the last 30 s too. But then no dismissed user's password could be changed promptly while a site is down.

**Cost.** From 30 s into a cut, that site serves no role's stale reads, though nothing may have changed. Its nodes' pages, and those of a node that has just started, get 503, for Prometheus too. A role whose bound is 0 has neither that cost nor the protection. A transaction that is open keeps its rights until it ends, which is within 5 minutes.
