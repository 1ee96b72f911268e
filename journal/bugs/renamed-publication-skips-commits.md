# A stream skipped the commits from before its publication was renamed or replaced

- **Kind:** lost data
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a review of 8a43593f, on real processes

**How it showed.** A subscriber that was told the new name never got the commits that it had not been sent at the renaming, and its slot was confirmed
past them. The same went for a publication that was created in the place of another.

**Cause.** The reader's names were checked in the newest catalog, and then compared with those of each commit's definitions. No match was taken for a
table that is not published.

**Fix.** Each creation, renaming and drop leaves a row with the publication's former name. A name means the publication that had it at the commit, or
else the next to get it, if that existed. Otherwise the reader gets 42704, as in PostgreSQL. The rows are written since format 10.

**Cost.** As in PostgreSQL 15, a slot with changes from before its publication cannot be read with that name. A renaming under format 9 has left no
row.
