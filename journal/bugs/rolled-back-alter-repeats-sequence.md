# A sequence repeated its values after an ALTER SEQUENCE was rolled back

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestAlterSequenceThatIsRolledBackRepeatsNothing` in `internal/sql/session`; also `TestOldSnapshotDoesNotWrapASequenceAround`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A transaction reversed a sequence or made it cycle, drew values, and rolled back. The sequence then gave its old values
again. A transaction with a snapshot from before a `NO CYCLE` could do the same.

**Cause.** A claim commits by itself, but moved the one counter by its caller's definition, which might be old or never commit.

**Fix.** A series' counter only moves forward. A change of direction starts a new series, and the later laps of a definition with `CYCLE`
are counted in a row that only this definition reads. To start a new series at every `ALTER` would have been simpler, but transactions with
older snapshots would have drawn the same values from the old one.

**Cost.** One more row for a sequence that has wrapped around. A block's encoding between nodes has one more byte.
