# A row variable kept half of an assignment that had failed

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/rowvalues.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** After the error had been caught, its first fields were new and the others old. The same script shows that a
join's `USING` column had the scale of the side that was cast.

**Cause.** Each field was set as soon as it had been converted.

**Fix.** All are converted first. An inner join shows the side that needs no cast.

**Cost.** None.
