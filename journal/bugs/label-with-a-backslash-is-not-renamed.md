# `RENAME VALUE` missed a label that an array spelt with a backslash

- **Kind:** promise
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `alterations.txt`
- **Found by:** a reading of the code, after 8a43593f

**How it showed.** With `'{ca\lm}'` in a view or a default, renaming `calm` got 22P02.

**Cause.** Only the texts that had the label as a word were rewritten.

**Fix.** So are all that have a backslash.

**Cost.** None.
