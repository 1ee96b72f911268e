# `set_config` with a NULL left the last value, so a pooled connection went on as its last user

- **Kind:** security
- **State:** mended
- **Test:** `TestScripts` (settings.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** An application keeps its tenant in a setting such as `app.rider`, and passes NULL for a request that has none. The
setting stayed what it was. So did the role, or the search path. With NULL for `is_local` nothing was set.

**Cause.** The function was strict, and so was not called.

**Fix.** As in PostgreSQL, a NULL value resets the setting, and a NULL for `is_local` is false.

**Cost.** None.
