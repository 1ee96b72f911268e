# A name that a login gave outside any space was free again once that login was dropped

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestNameOfADroppedLoginIsNotTakenForFree` in `test/e2e`, and `TestNamesKeepTheirRuleInAllShortHistories` in `internal/sql/session`
- **Found by:** a review of name spaces

**How it showed.** A gate in no space committed a named fare, and lost the answer. Its login was replaced by one in a space. `tidewater.outcome` told that `false`, and its copy charged the card again.

**Cause.** Such a name came into a space with its login, whose OID the space's names listed. A login that has been dropped is in no list.

**Fix.** A fate in no space now records all its giver's groups, and belongs to the space that any of those enters. If none has, and the login is gone, it is in doubt for every space: a copy gets 23505, and a question 42501.

**Cost.** A stranger's request with the same text is refused too, until the name is forgotten. Such a fate has three bytes for each group.
