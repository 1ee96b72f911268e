# A message committed without the `setval` that its earlier run had made

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMessageThatLacksAnEarlierRunsSetvalDoesNotCommit` in `internal/sql/session`
- **Found by:** a tester, on real processes

**How it showed.** A message failed after a savepoint, so a later run made its `setval` at the call. That run did not fail, and was thrown away. The next found no row to call `setval` for, and committed. The sequence had gone back all the same.

**Cause.** A later run could find an earlier one's calls made, but did not have to come to them.

**Fix.** The run that has set a sequence is the one that counts. A later one takes its place only if it comes to the same calls, in order. Otherwise the transaction fails with 40001, and as in PostgreSQL its `setval` stands.

**Cost.** That is a 40001 for one message. It takes a `setval` that has gone ahead of its run, and a change of what it was computed from.
