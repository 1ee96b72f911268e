# A kill, and a power loss during the next start, took entries that a voter had synced

- **Kind:** hang
- **State:** mended
- **Test:** `TestReplayedMarkNeverOutrunsTheRedoFile` in `internal/storage/commitlog`
- **Found by:** a developer, by reading

**How it showed.** Only in that test, before any release had a redo file. The node said that its log was damaged, and lacked an entry which it had voted for.

**Cause.** A start replayed the [redo file](../one-sync.md) as it read it, with a last write that a killed process had not synced. If the power then failed with only the segment's mark written,
that mark was [beyond the redo file's](segments-mark-outruns-the-redo-file.md), and the next replay left the segment alone.

**Fix.** A start syncs the redo file before it reads it, as it does a segment.

**Cost.** One sync at each start.
