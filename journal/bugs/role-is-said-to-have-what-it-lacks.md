# `is_superuser` stayed on after `SET ROLE`, and `has_type_privilege` was always true

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRoleIsNotSaidToHaveWhatItLacks` and `TestScripts` (settings.txt) in `internal/sql/sqltest`

**How it showed.** Code that asks before it acts was told yes. And in a function with its own `search_path`, `current_setting` gave the
caller's.

**Cause.** `is_superuser` was fixed at login, `has_type_privilege` was older than grants on types, and `current_setting` asked only the
session.

**Fix.** Each goes by what is in force. `SET ROLE` reads no catalog, so under another role than the login's `is_superuser` is on only for
`tidewater`.

**Cost.** It is off under a role that has `SUPERUSER`; `pg_roles` tells.
