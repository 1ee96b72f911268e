# A pipeline committed an INSERT that followed an error

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestPipelinesAsInPostgreSQL` and `TestAsPostgreSQL` in `internal/server/pgwire`
- **Found by:** an outside review of 099e3b7

**How it showed.** A failing Execute, a simple Query, an INSERT and one Sync. PostgreSQL skips all after the error. Tidewater committed the INSERT, and sent two ReadyForQuery. A FunctionCall did the same.

**Cause.** The Execute had not run when the Query came, so its error counted as the Query's own, which ends the skipping.

**Fix.** A message that has its own ReadyForQuery first runs what is waiting. Random sequences of messages are now compared with PostgreSQL's answers. They also found that
a simple query's last tag came before the error of its commit, that replies were dropped if Terminate came in the same write, that a failed block kept its settings,
and that a Bind with no parameters passed for a statement that needs some.

**Cost.** A transaction with an Execute and then a Query before its Sync is interactive, and so can get 40001.
