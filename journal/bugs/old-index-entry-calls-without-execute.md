# A role called a function without `EXECUTE`, by deleting a row of its own

- **Kind:** security
- **State:** mended
- **Test:** `TestOldIndexEntryCallsNothingThatTheTablesOwnerMayNot` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It made a partial index on `tell(pin(n))` whose condition was false, replaced the function of that condition, and deleted
a row. `pin`, an immutable `SECURITY DEFINER` function, ran and gave its result to `tell`.

**Cause.** [An earlier fix](index-answers-without-execute.md) let the entry of a row that goes be computed with no check, as if its calls
had all been made before.

**Fix.** That holds only if the table's owner, who chose the calls, has `EXECUTE`. Otherwise the user needs it.

**Cost.** `DELETE` gets 42501 if neither the user nor the table's owner may call an index's function. PostgreSQL makes no call there.
