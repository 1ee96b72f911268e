# Callers that were tied by a login which others are members of no longer met

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestWhatMetInTheLastReleaseStillMeets` in `internal/sql/nameowner`
- **Found by:** that test, which tries random roles against the rule of 0.3.0

**How it showed.** An office was a member of a gate's login, which had no space, and took a role that had one. Another member sent a request as the gate. The office was told `false` of its commit, where 0.3.0 said `true`.
Copies both committed if such a membership was revoked between them, or if one was sent by a superuser's login in no space of which the other was a member. No release has had this.

**Cause.** 0.3.0 lists a caller's logins in each fate. The new record had only the two roles of its giver, and went by their present groups.

**Fix.** A fate in a space also records the giver's groups that are logins in no space. Whoever acts as one of those is in doubt with it, and so is a question under a role whose login could have asked.
The test found nothing more in 100,000 sets of roles. It leaves out two things on purpose: a pool's own requests under two roles, and the spaces that a login enters after its `false` of format 11.

**Cost.** Three bytes in a name for each such group, which few roles have.
