# `(m|ms)(.*)` gave its first group `m` of `ms`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/regexps.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A group in a repetition could also keep the text of an earlier turn.

**Cause.** Go finds the same longest match, but shares it out by the order of the alternatives.

**Fix.** Where the two could differ, Go only finds the match, and `builtin/regexpgroups.go` divides it by PostgreSQL's rules.
`TestRandomRegularExpressions` compares random patterns with a live PostgreSQL.

**Cost.** Such patterns take several more passes over each match, which are metered. Splitting by a pattern that mixes non-greedy
quantifiers with others is 0A000, as showing its matches already was.

**Repair.** As for [the classes](regexp-classes-know-only-ascii.md), where a group has alternatives.
