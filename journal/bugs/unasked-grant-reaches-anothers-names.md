# A grant that nobody asked for reached another role's names

- **Kind:** security
- **State:** mended
- **Test:** `TestGrantToAGroupReachesNoNamesOfItsMembers` and `TestGrantOfAStrangerWithholdsNoOutcome` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** A member of a group that only read granted it `INSERT` on a table of its own. It could then learn and forbid the other members' names.
A role in no group granted a gate `SELECT` on its table, and committed a name. The gate then got 42501 for that text, and could not settle a request of its own by it. Both have to guess the name.

**Cause.** [Owners and colleagues](colleague-is-told-false-of-a-commit.md) are told by grants, which need no consent of the grantee.
Any grant of `EXECUTE` counts too, so tenants whose group has one share their names, and one is told `true` of a text that only another has committed.

**Fix.** From format 11 no question goes by grants, and nor does a name that is given [in a space](../owners-of-names.md#spaces-that-are-said).
A role that is in no space still gives its names to the groups from which it inherits a right to write, or two logins of one application would commit a name twice. So a fellow member could still commit such a text first, and
its owner then got 23505, [which was mended later](member-of-a-group-takes-anothers-name.md). It can no longer learn the name by a question, or forbid it by one, or pass its own commit off as the owner's.
To count a grant only for a transaction that uses an object of its grantor [was built, and undone](../owners-of-names.md#whose-grant-counts), since [names then committed twice](name-commits-twice-by-what-it-uses.md).

**Cost.** None. In 0.1.0 every role could learn and forbid every name.
