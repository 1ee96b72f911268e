# A far site's retries for the oldest row of a queue lose for ever

- **Kind:** promise
- **State:** mended
- **Test:** `TestRetryForTheOldestRowWins` and `TestEveryShapeOfRetryWinsAtEverySite` in `internal/harness/sim`
- **Found by:** a review, with a script on real processes

**How it showed.** Two clients at east kept deleting the oldest job, each in one message. One at west did so between `BEGIN` and `COMMIT`, and got 40001 in 170 tries in a row.
In a `DO` block with `EXECUTE` it got 53000 each time.

**Cause.** `lose` and `addTouched` in `txn/retry.go` reserve the row that the last try wrote, and its scan only as far as that row. The rival has deleted it.
The retry finds a later row, which is not reserved, and the reservation never widens.

**Fix.** Whoever has had its turn and still loses [reserves more](../widening.md): first the ranges that its scans asked for, and then the tables in which it has strayed.

**Cost.** From a third try on, writers of rows that the transaction never touches may wait for its lease.
