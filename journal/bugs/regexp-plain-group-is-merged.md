# `(?:a?(ab)?)(b*)` gave `b` of `ab` to its last group

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/callbacks.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** PostgreSQL lets `(?:…)` as a whole take the most that it can.

**Cause.** Go's parser merges such a group into the sequence around it.

**Fix.** The tree by which a match is divided keeps it: `parseNested`.

**Cost.** A pattern whose matches are divided is parsed once more.
