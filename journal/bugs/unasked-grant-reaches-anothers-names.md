# A grant that nobody asked for reached another role's names

- **Kind:** security
- **State:** mended
- **Test:** `TestGrantToAGroupReachesNoNamesOfItsMembers` and `TestGrantOfAStrangerWithholdsNoOutcome`, and for the opposite mistake `TestLoginsShareTheirNamesWhoeverOwnsTheirTables` and `TestOfficeOfAnOwnerIsNotToldFalseOfItsCommit`, in `internal/sql/sqltest`; `TestGroupOwnsANameOnlyByTheGrantOfAnOwnerThatIsUsed` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** A member of a group that only read granted it `INSERT` on a table of its own. It could then learn and forbid the other members' names.
A role in no group granted a gate `SELECT` on its table, and committed a name. The gate then got 42501 for that text, and could not settle a request of its own by it. Both have to guess the name.

**Cause.** [Owners and colleagues](colleague-is-told-false-of-a-commit.md) were told by grants, which need no consent of the grantee.

**Fix.** Only a grant on a superuser's object counts by itself. Another owner's grant to a group counts for a transaction that uses an object of that owner, which is its consent.
Another owner's grant makes a colleague only of a caller that can write through no other owner's objects. [The design](../owners-of-names.md#whose-grant-counts) has the rules that failed, and what is left.

**Cost.** Each check of a privilege notes the object's owner. Where an ordinary role owns the tables, a second login's copy of a request is refused at its commit, not before it runs.
There, a named call of a group's member is run by the adjudicator's general runner, not as a typed program. That was not timed.
An office that lacks the gate's role, and can write through the objects of a second owner, is [told `false`](unrelated-roles-do-not-share-a-name.md) where it got 42501.
