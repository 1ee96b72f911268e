# A secret in a statement that has no word for a password is logged

- **Kind:** security
- **State:** open
- **Test:** `TestLogHasNoSecretThatNoWordAnnounces` in `internal/sql/sqltest`
- **Found by:** an outside review of 8a43593f

**How it showed.** `SELECT admits('ann', 'hunter')` is shown whole by `pg_stat_activity` and `log_statement`, as in PostgreSQL.

**Cause.** Nothing in its text, or in the function's definition, tells a secret from any other string.

**Fix.** In part: [more statements count](error-logs-a-password.md) as having a password. So do those that name a function with such a word in a parameter or its body,
or insert into a table with such a column: see `TestSecretThatTheCatalogAnnouncesIsNotShown`. What is left is a secret that neither the text nor the catalog announces. To hide every string would leave a statement log of little use for an audit.
