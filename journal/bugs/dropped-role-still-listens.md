# A dropped role was still sent notifications

- **Kind:** security
- **State:** mended
- **Test:** `TestDroppedRoleGetsNothing` in `internal/sql/session`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Its connection could `LISTEN`, `FETCH`, `SET` and `SHOW`, and was sent every payload.

**Cause.** Only statements that took a snapshot checked the role.

**Fix.** The others check it in the site's newest catalog, and so does each delivery of notifications, which ends the connection with 28000.

**Cost.** Each such request, and each delivery, reads one key at the node's own site, unless the user is `tidewater`.
