# What a role committed after it had left its name space was called that space's

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRoleThatHasLeftItsSpaceNamesInNone` in `internal/sql/sqltest`
- **Found by:** a tester

**How it showed.** The old space was told `true` of a request that never ran, and other spaces `false` of a commit in no space.

**Cause.** A space that the giver had left was taken for one that it had entered since.

**Fix.** Only a space that its roles are in now can own a fate in no space, or make it foreign to others. One that they have left gives a doubt.

**Cost.** The old space gets 23505 and 42501 for such a text.
