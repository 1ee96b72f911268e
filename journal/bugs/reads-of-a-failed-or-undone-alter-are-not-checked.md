# What a schema change had read was not checked if it failed or was rolled back

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestWhatAFailedOrUndoneSurveyHasReadIsChecked` in `internal/harness/sim`
- **Found by:** a reading of the code behind the promises, and then a script on real processes

**How it showed.** A serializable transaction tried `ADD CHECK` in a savepoint, found the table clean, rolled that back and closed the period. Another saw it open and wrote a bad row. Both committed.
And a migration in one message got 23514 for a row that had been mended before it was sent.

**Cause.** A survey records no reads, and leaves them to its watches at the commit. An error or `ROLLBACK TO` takes the watches away, but not what the client has learnt.

**Fix.** A survey's tables count as read, like a query's. Only a survey that still stands at the commit is let off.

**Cost.** A serializable transaction that has rolled back such a statement on a busy table can get 40001.
`TestRollbackToASavepointEndsASurvey` expected such a commit to pass. It now runs at `REPEATABLE READ`, where it still shows that the undone constraint is not tested at the commit.
