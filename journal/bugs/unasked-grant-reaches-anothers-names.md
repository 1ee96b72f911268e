# A grant that nobody asked for reaches another role's names

- **Kind:** security
- **State:** open
- **Test:** `TestGrantToAGroupReachesNoNamesOfItsMembers` and `TestGrantOfAStrangerWithholdsNoOutcome` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** A member of a group that only read granted it `INSERT` on a table of its own. It could then learn and forbid the other members' names.
A role in no group granted a gate `SELECT` on its table, and committed a name. The gate then got 42501 for that text, and could not settle a request of its own by it. Both have to guess the name.

**Cause.** [Owners and colleagues](colleague-is-told-false-of-a-commit.md) are told by grants, which need no consent of the grantee.
Any grant of `EXECUTE` counts too, so tenants whose group has one share their names, and one is told `true` of a text that only another has committed.

**Fix.** None yet. The catalog is the same for a login that owns an application's tables and grants them to its fellows, or to its back office.
To leave such grants out would let those commit a name twice again, or be told `false` of a commit, which is worse. It would take a statement by which a role shares its names. Use names that cannot be guessed.
To count a grant only for a transaction that uses an object of its grantor [was built, and undone](../owners-of-names.md#whose-grant-counts), since [names then committed twice](name-commits-twice-by-what-it-uses.md).

**Cost.** None. In 0.1.0 every role could learn and forbid every name.
