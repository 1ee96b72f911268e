# Under replay, the holder of a changed row gets 40001 if it uses an index of that table

- **Kind:** promise
- **State:** open
- **Test:** `TestLockedRowIsUpdatedByAnIndexUnderReplay` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** The snapshot could not move at a `FOR UPDATE` of a changed row. An `UPDATE` that found the row by an index then got 40001, where 0.1.0 committed.

**Cause.** A statement is [tried with the row as it is](replay-refuses-the-update-of-a-locked-row.md). That needs the row's index entries as they are too, and the transaction layer cannot tell which entries are a row's.

**Fix.** None yet. SQL would have to compute them for it.

**Cost.** None.
