# A few short queries stopped every long statement at a node

- **Kind:** security
- **State:** mended
- **Test:** `TestTaskThatOverrunsKeepsOnlyItsOwnRoleWaiting` in `internal/base/governor`; also `TestRolesTakeTurnsAtAPool` and `TestSearchForALargeValueIsPaidForEachElement`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A role with no privileges called `array_position` with a value of 8 MB. Each call took a quarter of an hour and could not
be cancelled, and other roles' statements got no answer.

**Cause.** The estimate of the call's work was 50,000 times too low. A slot was given back only when its holder next counted its work, and a
wait for one had no limit.

**Fix.** A slot is a lease by the clock. A holder that overstays loses it to other roles, and goes on counting against its own. Roles take
turns, and a wait ends with 53000 after 8 s. The estimates of `array_position` and `array_remove` are mended too.

**Cost.** A statement that waits 8 s behind its own role's gets 53000, where it used to wait on. Pages for other nodes' scans take turns
with statements, where they went first. A call whose estimate is wrong still cannot be cancelled, and takes a processor until it ends.
