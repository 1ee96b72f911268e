# A transaction committed, or moved its snapshot, past a column that was changed and changed back

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOnlyTheColumnsThatWereUsedConflict` and `TestRowThatPassesThroughAReplayablePredicateIsNoticed` in `internal/harness/sim`, `SnapshotStaysBehindWhatWasUndone` of `TestContract` in `test/e2e`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** moved-snapshot-passes-a-write: a later `FOR UPDATE` moved the snapshot past two commits that changed a column which had been read, and changed it back. A commit did the same
after a fail-over or 8 s. With several adjudicators, a transaction with `tidewater.replay` missed a row that passed through its filter. The results were serializable, but the contract aborts all three.

**Cause.** The stores keep values, not changes, so their check compared a row's two ends. And an owner reported only each row's newest version if the transaction could be run again,
although one that needs no replay keeps its start.

**Fix.** The log now says which columns each update changed, and each node knows when a column of a table last changed. If that does not rule a change out, the check goes through the row's
versions, and what it cannot show counts as changed. To abort for any write of the row would be simpler, but a long load with a foreign key to a busy parent could then never commit. An owner reports
every version to a transaction that keeps its start. The stores still pass a row that came and went in the range of a `SKIP LOCKED`: that is the life of any job that it would have skipped.

**Cost.** The log has a fourth kind of write, an update with its columns, which takes a byte or two more. Old logs are read as they are, but an older version cannot read new ones. Feeds and holds have a field more.
A transaction that is checked by the stores gets 40001 if it would take over 512 versions or 2 s, or versions that are gone, to show that its reads held throughout.
