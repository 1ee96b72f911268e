# The archiver never reported a gap within a large commit

- **Kind:** hang
- **State:** mended
- **Test:** `TestArchiverStopsAtALargeCommitWhosePiecesAreGone` in `internal/server/backup`
- **Found by:** a test of the operator's tools, on real processes

**How it showed.** A commit was larger than both `history_mib` and the room for readers, and its first pieces were trimmed. The archiver asked again for ever, and stored no later commit.

**Cause.** Trimmed history was a final refusal only before a file began. Pieces are read later.

**Fix.** The file then ends with a failure that the archiver takes as final.

**Cost.** None. The commits before the large one in that same file are not archived.
