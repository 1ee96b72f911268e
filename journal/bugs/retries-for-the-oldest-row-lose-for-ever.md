# A far site's retries for the oldest row of a queue lose for ever

- **Kind:** promise
- **State:** open
- **Test:** `TestRetryForTheOldestRowWins` in `internal/harness/sim`
- **Found by:** a review, with a script on real processes

**How it showed.** Two clients at east kept deleting the oldest job, each in one message. One at west did so between `BEGIN` and `COMMIT`, and got 40001 in 170 tries in a row.
In a `DO` block with `EXECUTE` it got 53000 each time. The test has only the first form.

**Cause.** `lose` and `addTouched` in `txn/retry.go` reserve the row that the last try wrote, and its scan only as far as that row. The rival has deleted it.
The retry finds a later row, which is not reserved, and the reservation never widens.

**Fix.** None yet.

**Cost.** None.
