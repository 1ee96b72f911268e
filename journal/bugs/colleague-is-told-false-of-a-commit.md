# A second login of an application, or its back office, was told `false` of a name that had committed

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLoginsThatInheritOneRoleShareTheirNames` and `TestOfficeWithoutItsGrantIsNotToldFalseOfACommit` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** Two logins had their rights from one role, and neither took it by `SET ROLE`. Each committed the same name, and each was told `false` of the other's. So was a back office that had not been granted the gate's role. 0.1.0 does not have this bug.

**Cause.** A question spoke for the roles that the caller inherits, but a name was not given to them. And whoever was no owner was taken for a stranger.

**Fix.** A name also belongs to the roles from which its transaction inherits a right to write. A caller that works on the same data as the owner gets 42501 in place of that `false`.
[The design](../owners-of-names.md#who-is-a-stranger) says what no rule can give.

**Cost.** A named transaction looks at its site's catalog. A role that shares a table with another can tell that the other has committed a name which it has guessed.
