# A slow reader kept its change out of the audit log

- **Kind:** security
- **State:** mended
- **Test:** `TestChangeIsRecordedBeforeAnyOfItsAnswerIsSent` in `internal/sql/session`
- **Found by:** the outside review of 8a43593f

**How it showed.** A `GRANT` that was sent with a large `SELECT` had no line for minutes.

**Cause.** The line was written after the whole answer had been sent.

**Fix.** It is written before any of the answer.

**Cost.** One more pass over an answer's records.
