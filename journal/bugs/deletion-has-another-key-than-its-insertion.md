# A stream named a deleted row by another text than it was inserted under

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a review of 8a43593f, on real processes

**How it showed.** A key 1.50 was deleted as 1.5, so a reader that keys its copy by text kept the row.

**Cause.** The old key was decoded from the stored one, in which equal values have one form.

**Fix.** A published table with such a key logs its old rows. A key whose text alone changes counts as changed.

**Cost.** Such a table's updates and deletions cost what they do under `REPLICA IDENTITY FULL`.
