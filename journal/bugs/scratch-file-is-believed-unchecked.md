# A bad bit in a scratch file was committed at every site

- **Kind:** lost data
- **State:** mended
- **Test:** `TestNoScratchFileIsBelievedUnchecked` in `internal/txn`, and `TestCheckedFileGivesBackOnlyWhatWasWritten` in `internal/txn/spill`
- **Found by:** a tester

**How it showed.** One bit went bad on one node's disk during a large `COPY`, `UPDATE … FROM` or `ORDER BY`. The wrong value was committed or shown, and all copies agreed. So it was after one write that the kernel failed to make, whose pages read back as zeros.

**Cause.** Of the four users of scratch files, only a large transaction's writes had checksums.

**Fix.** The file itself checks each page that is read, by sums in memory, so no user can forget to. The one user's own checksums are gone. The archiver's drafts are checked in the same way.

**Cost.** A thousandth of a file's size in memory, and one more copy of what is read. A look-up in a large transaction reads two pages where it read one block.
