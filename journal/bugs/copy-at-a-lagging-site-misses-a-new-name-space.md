# A copy of a named request committed at a site that had yet to hear of a new name space

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCopyAtALaggingSiteGoesByThePresentRoles` in `internal/harness/sim`
- **Found by:** a tester of [name spaces](../owners-of-names.md), before they were released

**How it showed.** A login in no space committed a named request. A superuser put that login in a space, by `ALTER ROLE` or by `GRANT`. Another login of the space then sent a copy to a far site, and it committed too.
A copy that failed a constraint was told so, and not that the request had committed.

**Cause.** A name gets its owners from its site's catalog, before the transaction has a snapshot. The transaction then saw the change of roles, or was tried again for it, but kept the name.

**Fix.** The gateway also checks the name with the owners that it would get now. If those differ, the transaction is not run again at the adjudicator, which knows only the first. A decline forbids the name for its present owners.

We had suspected the same race with `DROP ROLE`. That was safe: it changes a definition on which every statement relies, so the copy goes back to its gateway, which looks at the catalog again.

**Cost.** A named transaction of any role but `tidewater` looks at its site's catalog once more for each check at the gateway. A call has no such check.
