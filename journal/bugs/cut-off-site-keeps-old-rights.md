# At a site that is cut off, an old password or a revoked privilege still reads the old copy

- **Kind:** security
- **State:** limit
- **Test:** `TestOldPasswordIsRefusedAtASiteThatIsCutOff` in `internal/sql/session`
- **Found by:** a review of the documented limits

**How it showed.** A password is changed during a cut, and the old one still gets in at that site. It can see the node's status, and read what the site had, under `max_staleness`.
A revocation does not arrive either. Neither can write, or [outlast the cut](old-password-outlasts-a-cut.md).

**Cause.** The site cannot hear of the change, and goes by its own copy.

**Fix.** None keeps what 0.1.0 promises. That is: a login at a site that is cut off "goes by the site's own copy after a second"; a read under `max_staleness` is served from any copy that is as recent as the reader asks,
and crosses no link; and the other two sites go on committing, a change of rights included.

Take two runs, in which west is cut off at the same moment. In the first nothing changes. In the second, east changes a role's password and is answered. Then that role logs in at west, and reads.
West has had the same messages in both runs, so it does the same in both. The promises have it serve the first, so it serves the second. A design can only refuse in both, or hold east's answer until west's copy is too old for any reader.
A reader may ask for hours or days. A dismissed user's password could then not be changed for as long as a site is down, since east cannot tell that from a cut.

**What was tried.** A review proposed a lease on rights. A prototype had west's half of it: a copy that is over 5 s old admits nobody but `tidewater`, and serves no stale read.
Three real nodes were run with and without it. West was cut off, one of two roles got a new password at east, and both then logged in at west and read under a bound of an hour:

| | without the lease | with it |
| --- | --- | --- |
| the old password, just after the change | reads | reads, unless the change is made to wait out the lease. That half was not built |
| the old password, over 10 s later | reads | refused |
| the role that nobody has changed, over 10 s later | reads | **refused** |

So the lease closes the hole only by breaking the promise for every role, in every cut that outlasts it. A longer lease moves the same loss to a later time, and makes each revocation wait for as long while a site is away.
`TestStaleReadsGoOnThroughALongCut` now holds that promise, and fails with the prototype. Only rows that the role could read before the cut are exposed.

**Cost.** None.
