# A fused call committed though its client's encoding could not show its result

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFusedCallCommitsNothingThatItsClientCannotBeSent` in `internal/sql/session`
- **Found by:** reading two changes of one day side by side. No release had it

**How it showed.** With `client_encoding = 'LATIN1'`, an `UPDATE ... RETURNING` of Cyrillic text finished as a fused call, where PostgreSQL and the runner fail it.

**Cause.** A fused call sent `text` without the runner, which had just learnt to check a row against the client's encoding.

**Fix.** A template with another encoding has the runner send its rows.

**Cost.** Such a call begins the runner, as one with a timestamp in its result does.
