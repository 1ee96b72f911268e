# A new login of a renamed name space did not meet the names of a dropped one

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestNewMemberMeetsTheNamesOfItsGroupsFormerSpace` in `internal/sql/sqltest`
- **Found by:** a tester

**How it showed.** It was told `false` of a commit, and its copy committed.

**Cause.** Only the spaces that the two logins had left themselves were looked at. One was gone, and the other had left none.

**Fix.** A caller is [tied](../owners-of-names.md#ties) to the spaces that its groups have left. A dropped login follows the other roles of its space, if all have left that.

**Cost.** A new member has the doubts of its group. If every role of a space is dropped, nothing links it to a new one.
