# A regular expression that ignored case took σ for ς, and s for ſ

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `'ſ' ~* 's'` was true, and is false in PostgreSQL.

**Cause.** Go takes all the forms of a letter alike. PostgreSQL adds only the upper and the lower case of the pattern's character.

**Fix.** Such letters, and all bracket expressions, are spelled out with their cases. `cases.txt` has PostgreSQL's answers.

**Cost.** An earlier release's indexes and generated columns that ignore case are set aside at the upgrade, [like those of other
patterns](index-keeps-old-regexp.md).

**Repair.** As in the runbook's part on upgrades.
