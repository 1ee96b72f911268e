# `\w` and `[[:alpha:]]` did not match `é`, so a clean-up deleted letters

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/regexps.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** So it was with every class but the digits. `\x431` was also read as `\x43` and a 1.

**Cause.** Patterns went to Go's engine as they were, and its classes are ASCII's.

**Fix.** Classes are spelled out as the locale `C.UTF-8` defines them: `builtin/regexpsyntax.go`.
`TestClassesOfRegularExpressions` compares them with a live PostgreSQL.

**Cost.** A pattern may have about 200 classes of letters, and each takes about a millisecond to compile. Ranges whose case is
ignored, which could take minutes to compile, are now bounded too.

**Repair.** An index, a check or a generated column whose expression has such a class was computed by the old rule. If its rows
hold more than ASCII, drop it before the upgrade and create it again afterwards.
