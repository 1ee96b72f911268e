# A start discarded a redo file that had the only copies of acknowledged commits

- **Kind:** lost data
- **State:** mended
- **Test:** `TestRedoFileFillsWhatAPowerLossOrAFailedWriteLeftOut` and `TestRedoFileMendsATornPageOfItsSegment` in `internal/storage/commitlog`
- **Found by:** a tester, with ext4 on a disk of their own making

**How it showed.** After a power loss at two sites, or one failed write beside the loss of a site, status said that the logs were damaged or cut short,
and the cluster waited for good. Up to 250 ms of acknowledged commits were in no file. They had been whole in `log/redo` until the start.

**Cause.** The replay believed two signs that a segment had its bytes: a mark beyond the redo file's newest write, and that write's `settled`. Neither shows it.

- A segment's write took along the mark of a redo write that was still in flight. That mark could land alone.
- After a write of the segment had failed, the next one in its lane went on, and the node lived for up to 10 s. Its mark, and `settled`, then passed the hole.
  If it began a new segment, the replay did not look at the one before.
- A torn page took bytes from before `settled` with it.

**Fix.** Nothing writes a redo file any more. A start puts every sector of one that it finds into its segment, whichever that is and whatever the marks say.
It syncs the redo file first, so that no mark gets ahead of it, and removes it last. The tests open files that release 0.3.0 wrote.
A hole whose pages in the redo file had been used again cannot be filled. The watermark tells of it, and another site gives it back.

**Cost.** See [the decision](../torn-pages.md).
