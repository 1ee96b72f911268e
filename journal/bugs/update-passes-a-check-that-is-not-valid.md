# An UPDATE stored a row that broke a `NOT VALID` check

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/interleaving.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** It changed another column. So it was with a check whose function had been replaced.

**Cause.** A check was left out if none of its columns changed, as if the old row must have passed it.

**Fix.** That is assumed only of a valid check which calls no user's function.

**Cost.** Updates of such a table run the check, and are not amended at the commit.
