# After an upgrade, an index, a generated column or a check was trusted although its expression had changed its meaning

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestNoExpressionOfAnEarlierReleaseIsTrustedUntilItsAudit`, `TestCheckOfAnEarlierReleaseMustBeValidatedAgain` and `TestStaleColumnCanBeRepairedUnderAViewAndATrigger` in `internal/sql/sqltest`
- **Found by:** a tester of the operator's tools

**How it showed.** After the upgrade from 0f3ed47, a unique index on `(at AT TIME ZONE 'MET')::date` missed its row and took a duplicate. So did
those on `n IN (0.1, 0.2, r)`, on `SIMILAR TO '#w+' ESCAPE '#'`, and on functions whose bodies other fixes had given another meaning.
`CHECK (t ~ '^\W+$')` stayed validated over a row that now broke it.

**Cause.** [The upgrade](index-keeps-old-regexp.md) searched the texts for the patterns that were known to have changed, and trusted the rest.
It knew of no change but those of regular expressions, and did not look at checks.

**Fix.** The rule is turned round: `migrate/distrust.go` trusts an expression only if it is immutable, and each node of its tree is on a list of what
has not changed. No user's function is on it, nor a built-in one that shares its name with a user's. A check that is not trusted becomes `NOT VALID`.
A tester of this fix found that its list at first passed `date_trunc` with any zone, which is now judged as that of `AT TIME ZONE` is.
Also, the `ALTER COLUMN TYPE` that ends a column's repair got 0A000 if a view or a trigger named the column, and now passes.

That list has since given way to [an audit of the rows](../audits.md), which also does most of the repair.

**Cost.** More sound indexes and columns are set aside until the runbook's steps are done, and a unique index refuses writes meanwhile.
Indexes of plain columns, and Ferrolink's schema, are not affected.

**Repair.** As in the runbook's part on upgrades.
There, create each index with an expression or a predicate anew, add each check again, and set each generated column to `DEFAULT`.
