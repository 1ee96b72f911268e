# A subscriber got net changes: no event of an outbox, and an insertion filtered by its later update

- **Kind:** lost data
- **State:** mended
- **Test:** `TestEveryChangeOfARowIsSentInItsOrder` and `TestRowFilterJudgesARowAsItWasInserted` in `internal/sql/sqltest`, and `TestEveryChangeIsSentAsByPostgreSQL` in `test/e2e`
- **Found by:** tests of clients and connectors, and a tester of fixes, with PostgreSQL 15 as the subscriber

**How it showed.** A transaction inserted a row into an outbox and deleted it again, which is how such tables are kept empty. No event was sent.
And a publication had `WHERE (v > 5)` and `publish = 'insert'`. Three transactions each inserted a row and then updated its `v`: from 1 to 9, from 9 to 1, and from 9 to 10.
PostgreSQL's subscriber got the second and the third row, both with 9. Tidewater's got the first with 9, and the third with 10.

**Cause.** A commit has one write for each key, and subscribers were sent those.

**Fix.** From format 11, a commit whose writes do not tell it all has [a journal](../every-change.md) of its changes, and any other small one lists its rows as they were written.

**Cost.** A transaction with a journal logs its published changes twice. A large commit without one is still sent by table and key.
