# `(nextval('s'), 1) < (1, 2)` drew up to three numbers

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/callbacks.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It also compared a different number each time.

**Cause.** An ordering of rows is compiled as three comparisons of each field.

**Fix.** A volatile field is evaluated once, when its turn comes.

**Cost.** None.
