# Two logins of one application committed a name twice, and its office was told `false` of a commit

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLoginsShareTheirNamesWhateverACopyUses` and `TestOfficeIsNotToldFalseOfACommitWhateverElseItMayWrite` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** An ordinary role owned an application's tables. Two logins of its group both committed a name, if one copy used only another owner's table, or the tables changed their owner meanwhile.
An office that lacked the gate's role got `false` in place of 42501, once it could write through anything of another owner. 0.1.0 does not have this bug.

**Cause.** A fix for [grants that nobody asked for](unasked-grant-reaches-anothers-names.md) let a name's owners depend on the objects that its transaction used, and colleagues on what else the asker could write.

**Fix.** That fix is undone. [The design](../owners-of-names.md#whose-grant-counts) has the cases.

**Cost.** Its bug is open again.
