# Settings were accepted, and did nothing

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSettingsChooseWhatIsLogged` in `internal/sql/sqltest`
- **Found by:** an outside review of 099e3b7

**How it showed.** `SET log_statement = 'all'` and `SET log_min_duration_statement = 0` succeeded, and nothing was logged. So did the `tcp_keepalives` settings,
`plpgsql.variable_conflict` and `RAISE LOG`. An `idle_in_transaction_session_timeout` of 5 minutes or more never ended its connection, and a notification began a shorter one anew.

**Cause.** They were in a list of hints, which took any value.

**Fix.** [Each setting works, is refused, or has a stated reason to be harmless.](../options.md)

**Cost.** One test of a field for each statement.
