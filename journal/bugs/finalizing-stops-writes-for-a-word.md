# Finalizing an upgrade stopped the writes of ordinary tables

- **Kind:** promise
- **State:** mended
- **Test:** `TestFinalizingStopsNoWriteForAMereWord` in `internal/sql/sqltest`
- **Found by:** a review of earlier fixes, on real processes. No release had it

**How it showed.** A table with a unique index on `lower(login)` gave 55000 for each `INSERT`, because a function named `login` had an `UPDATE` and an `EXCEPTION` block.

**Cause.** [The step to format 10](upgrade-trusts-a-caught-zone.md) took any word for a call, also a column or a string. And it found `date` in "update" and "candidate".

**Fix.** A function counts only where its name comes before a parenthesis, unless the text may build a statement. `date` and `time` count only at the start of a word, or of a part of one.

**Cost.** None. The search has since given way to [an audit of the rows](../audits.md).
