# A quick transaction that began with `SKIP LOCKED` got 40001, with no fault in force

- **Kind:** promise
- **State:** open
- **Test:** `TestAimedClientsGetRightAnswers` in `internal/check`

**How it showed.** Once, in [C12](../../bench/checks.md), 3 s after every node served again. A serializable transaction skipped two rows,
got the third with its newest value, wrote it at once, and was refused. Nobody else wrote that row. Others committed to a row that it had
skipped, and changed the schema of other tables.

**Cause.** Not known.

**Fix.** None was tried, for want of a case. It did not show in 2,500 such transactions beside schema changes and holders that overstayed,
nor with each of those steps made in turn. Those ran without a restart just before, which is left to try.

**Cost.** None.
