# A setting such as `app.user` was unknown, and not empty, once it had been taken back

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` (latenames.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** After `ROLLBACK`, the end of a `SET LOCAL` or `RESET ALL`, `current_setting` gave 42704 or NULL. A sibling: a role or a
time zone from `set_config` did not count for the rest of its statement.

**Cause.** The session went back to settings that had never heard of the name.

**Fix.** They keep the names. `set_config` takes effect at once.

**Cost.** A connection remembers the last 256 such names, of up to 128 bytes.
