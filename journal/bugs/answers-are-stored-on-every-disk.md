# What a statement decrypted was stored on every site's disk

- **Kind:** security
- **State:** mended
- **Test:** `TestReadLeavesNothingInTheLog`, `TestNoDiskHasTheAnswerOfAWrite` and `TestAnswerOfACallThatOutlastsItsAdjudicatorIsOnNoDisk` in `internal/harness/sim`, and `TestOnlyItsRoutineRunsARead` in `internal/txn`
- **Found by:** a tester, on 0.3.0

**How it showed.** A prepared `SELECT` decrypted a column with a key that only the application had. From its third run on, the clear text was in the commit log of every voter, for as long as the history is kept. So was the result of a write, of a `SELECT … FOR UPDATE`, and the text of an error.

**Cause.** Whatever the adjudicator answers goes through the log, and from format 11 it answered reads too.

**Fix.** [No read's answer goes into the log](../reads.md), and [the other answers are encrypted](../answers.md). The first holds as soon as either the gateway or the adjudicator has this release, and the second from format 12.

**Cost.** Some bytes between sites for each commit: the entry has the figures.
