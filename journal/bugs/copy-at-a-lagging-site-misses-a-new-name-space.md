# A copy of a named request committed at a site that had yet to hear of a new name space

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCopyAtALaggingSiteGoesByThePresentRoles` and `TestNameIsGivenInTheSpaceOfItsCommit` in `internal/harness/sim`
- **Found by:** a tester of 0.3.0

**How it showed.** A `GRANT` gave a login its space and its right to write. It then sent a copy of the space's request through a slow site, and that committed too. So did a name of which the space had been told `false`.

**Cause.** A name got its owners once, from its site's catalog, before the transaction had a snapshot. Nothing checked them.

**Fix.** An attempt works them out from its own snapshot, and relies on the roles like any statement. The settings of spaces are now a part of that definition. A call or a rerun brings its gateway's guess, which the adjudicator compares with the catalog that it ran on, and sends back if it differs. Only a gateway judges a text that has a row.

Before format 12 a call's owners are not compared, since a list does not tell who acted. Whoever meets that fate goes by the present roles as well.

**Cost.** A named call compares a pointer and about 15 bytes at the adjudicator. Its gateway no longer reads its site's catalog or goes through every grant for it. A change of a space aborts open writers, as a `GRANT` of a role does. A request whose text another has used is never run again beside the adjudicator.
