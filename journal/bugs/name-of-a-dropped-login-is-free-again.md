# A name that a login gave outside any space was free again once that login was dropped

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestNameOfADroppedLoginIsNotTakenForFree` in `test/e2e`
- **Found by:** a review of [name spaces](../owners-of-names.md), before they were released

**How it showed.** A gate in no space committed a named fare, and lost the answer. Its login was replaced by one in a space. `tidewater.outcome` told that `false`, and its copy of the request charged the card again.

**Cause.** Such a name comes into a space with its login, whose OID the space's names list. A login that has been dropped is in no list.

**Fix.** Nobody can say any more whose that request was, and `true` could be as wrong as `false`. So a role in a space that asks after the text, or gives it, gets 42501, and settles nothing. A superuser is told the fate.

We did not have `DROP ROLE` keep the OID in the catalog. That list would need an expiry, and would make every name longer where logins come and go.

**Cost.** A stranger's request with the same text is refused too, until the name is forgotten. The catalog is asked only when another owner has used the text.
