# Without `update` in `publish`, an insertion is filtered and sent with its later update

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestRowFilterJudgesARowAsItWasInserted` in `internal/sql/sqltest`
- **Found by:** tests of clients and connectors, and a tester of fixes, with PostgreSQL 15 as the subscriber

**How it showed.** A publication had `WHERE (v > 5)` and `publish = 'insert'`. Three transactions each inserted a row and then updated its `v`: from 1 to 9, from 9 to 1, and from 9 to 10.
PostgreSQL's subscriber got the second and the third row, both with 9. Tidewater's got the first with 9, and the third with 10. Without a filter, only the values differ.
To get the same from both, commit the insertion before the update.

**Cause.** A commit has each row's net change, which is one insertion of its last values. Under such a publication, an insertion or a deletion of a row that the transaction has written
[begins its events](update-of-a-key-is-sent-as-another-action.md), but an update does not: `logWrite` in `exec/events.go`.

**Fix.** None yet. To let an update begin the events too gave the right messages in the test, and was tried no further. Under any publication that leaves out a kind of write,
a transaction that updates a row twice would then log all its further writes again, so one that 0.1.0 commits could pass its limits. A fix should begin them only for a row that the transaction has inserted.

**Cost.** None.
