# A statement saw `transaction_read_only` as a later one had set it

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStatementReadsTheSettingsOfItsOwnTime` in `internal/sql/session`
- **Found by:** a review of the change before its release

**How it showed.** An `INSERT` of `current_setting('transaction_read_only')` stored `on` if `SET TRANSACTION READ ONLY` followed it in the same message, or before a replay.

**Cause.** Other settings are kept with each statement. This one was taken from the session, which had gone on by the time that the statement ran.

**Fix.** It is answered from the statement's own mode, which a rerun has too.

**Cost.** None.
