# A commit finished a schema change with later settings, and from a moved sequence

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRowsWrittenMeanwhileAreConvertedAsTheirStatementSaid`, `TestRowWrittenMeanwhileIsCheckedAsItsStatementSaid` and `TestRowsWrittenMeanwhileAreNotNumberedFromAMovedSequence` in `internal/harness/sim`
- **Found by:** an outside review of 8a43593f

**How it showed.** A migration set a time zone, retyped a column, and reset the zone. Rows that others wrote before its commit were stored five hours off. A new `CHECK` let such a row pass, and a new column gave such rows numbers that it had given before.

**Cause.** The commit does a survey's work again for the rows that have changed. It did so in its own environment, and only some callers restored even the role. The limit on what a stranger's rewrite may call was not restored either.

**Fix.** Every survey keeps what its statement ran with: the role, the limits on it, the settings, those that functions had set, and the statement's time. The commit has no other way to run it. A sequence cannot be put back, so one that the transaction has since moved, dropped or looked at makes a changed row a conflict.

**Cost.** A migration that numbers rows and then alters, sets or reads that sequence gets 40001 if others write the table meanwhile.
