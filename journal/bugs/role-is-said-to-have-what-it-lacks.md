# `is_superuser` stayed on after `SET ROLE`, and `has_type_privilege` was always true

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRoleIsNotSaidToHaveWhatItLacks`, `TestClientIsToldWhetherItsRoleIsASuperuser` and `TestScripts` (settings.txt, givers.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Code that asks before it acts was told yes. And in a function with its own `search_path`, `current_setting` gave the
caller's.

**Cause.** `is_superuser` was fixed at login, `has_type_privilege` was older than grants on types, and `current_setting` asked only the
session.

**Fix.** Each goes by what is in force. Under `SET ROLE`, `is_superuser` is what the latest statement found that role to be.

**Cost.** `SHOW is_superuser` or `SHOW ALL` straight after `SET ROLE`, in one message, makes its transaction interactive.
