# The dump of a default with a cast through `bit(n)` was a syntax error

- **Kind:** promise
- **State:** mended
- **Test:** `TestDefaultWithACastThroughBitCanBeLoadedAgain` in `internal/sql/sqltest`
- **Found by:** tests of dumps, restores and upgrades on real processes, after 8a43593f

**How it showed.** Under `BETWEEN` or `AND` the default lacked its brackets.

**Cause.** `bit(n)` is no type here, so the describer failed on the inner cast, and showed the text as it is stored.

**Fix.** The describer takes the two casts as one, as the planner does.

**Cost.** None.
