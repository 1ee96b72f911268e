# A role that lacks the grant is told a `false` that does not bind the name's owner

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestFalseOfAnOfficeWithoutItsGrantIsFinal` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** A back office that shares no role with a gate is told `false` of a name that is still on its way, and the name then commits. If it shares no grant either, it is also told that after the commit. Two such logins can each commit the name. 0.1.0 does not have this bug.

**Cause.** From format 10 no role may learn or forbid a stranger's name.

**Fix.** None can keep both promises, since the cluster [cannot tell such an office from a stranger](../owners-of-names.md#who-is-a-stranger). Grant it the gate's role.
To give a name to all who have a grant on the objects that its transaction uses would bind this `false`. But tenants of one table could then learn and forbid each other's names.

**Cost.** None.
