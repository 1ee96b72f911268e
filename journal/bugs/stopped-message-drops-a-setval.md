# A message that is cancelled can drop a `setval` that PostgreSQL would keep

- **Kind:** promise
- **State:** limit
- **Test:** `TestStoppedMessageKeepsASetvalThatFollowsItsWrite` in `internal/harness/sim`
- **Found by:** the mending of [a dropped `setval`](timeout-drops-a-setval.md)

**How it showed.** One message had an `UPDATE`, a `setval` and an update of a row that was locked, and got 57014. The sequence was as before. So it is if the `setval` goes back, and [others have drawn since its call](late-setval-is-refused-or-dropped.md).

**Cause.** A message learns only at its commit whether the rows that it wrote were free. If one was locked, PostgreSQL would have waited there, and never come to the `setval`. A cancelled message has no commit, and cannot be run again.

**Fix.** None. To keep such calls would be wrong the other way whenever a row was locked, and `DELETE FROM t; SELECT setval(…, 1)` would then give out the ids of rows that are still there.
To ask for the locks before each `setval` would make its message wait where it now goes ahead. The client has an error and no result, and no value is repeated. Send a `setval` that must stand in a message of its own.

**Cost.** None.
