# A named request was declined by an error, and then charged by its other copy

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestDeclineOfANamedRequestStopsItsOtherCopy`, `TestOtherCopyOfAChargedRequestIsNotDeclined` and `TestCopiesOfARecordedRequestAgree` in `internal/sql/sqltest`
- **Found by:** an outside review of 8a43593f

**How it showed.** A client sent a second copy as the guide says, and took its `CHECK` violation for the answer. After a top-up the first copy committed. An interactive copy could also be declined because the other had been charged.

**Cause.** Only a commit wrote the name. An error took it from the connection, and left nothing in the database.

**Fix.** Before a named transaction's own error is sent, the name is forbidden as `tidewater.outcome` does it. If it has committed, the error becomes 23505. Errors after which clients try again leave the name free, and so does one that a savepoint can get past. Without a name no node can tell that two requests are one, so the guide now prints a function that records declines. The tests run the guide's own text.

**Cost.** A named transaction that fails takes one more round trip, counts against its role's limit on bare names, and cannot be tried again under that name.
