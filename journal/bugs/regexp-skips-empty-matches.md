# `regexp_replace('abc', 'b*', '-', 'g')` left out a match

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/regexps.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** It gave `-a-c-` for `-a--c-`.

**Cause.** Go drops an empty match that follows another match.

**Fix.** `findAll` searches match by match, by PostgreSQL's rule.

**Cost.** None.

**Repair.** As for [the classes](regexp-classes-know-only-ascii.md), where a pattern with `g` can match the empty text.
