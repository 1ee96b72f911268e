# Two members of a group each committed one name, after the first had lost its right to the table

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMemberThatHasLostItsRightIsNoStranger` in `internal/sql/sqltest`
- **Found by:** a review, which compared the rule of names with that of 0.3.0

**How it showed.** Two logins in no space shared a group that wrote only a table of the first. That one charged a card by a direct grant, which was then revoked, and the second's copy charged again. In 0.3.0 it got 23505.
A new owner, a table that took the other's name, a dropped function and `NOSUPERUSER` did the same. No release has had this.

**Cause.** [A fellow member is a stranger](member-of-a-group-takes-anothers-name.md) if it may write none of the request's tables. That went by its present rights, and not by those at its commit.

**Fix.** The catalog numbers the changes that take a right to write away, and the fate of such a login has the last number. After a later one it is in doubt. Changes of its own objects do not count, or it could take names again.
Two logins that share no role each commit a name in 0.3.0 too.

**Cost.** Before format 12 nothing is numbered, so no fellow member is a stranger, as in 0.3.0. A name in no space takes a byte more, and a schema change a pass over the tables and roles.
After a `REVOKE` or a `DROP`, the named calls of such logins that are under way go back to their gateways once.
