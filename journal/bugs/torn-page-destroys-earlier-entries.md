# A power loss destroyed acknowledged entries in the page that the disk was writing

- **Kind:** lost data
- **State:** mended
- **Test:** `TestNoTornWriteHarmsAnEarlierEntry` and `TestTornWriteOfAReplayHarmsNoEntry` in `internal/storage/commitlog`
- **Found by:** a tester, with ext4 on a disk that left garbage in one page

**How it showed.** After a power loss the cluster waited for good, and status advised to restore a backup. Either the last commits were gone at two sites,
or the first entries of a segment, 40 s old, were gone at all three.

**Cause.** An append writes its segment's last page again, with the entries that are already there. And each write replaced the mark, which shared the first page
with the header and the first entries. A start did both too. Every release so far had that.

**Fix.** Each write leaves an image of those pages in one of two slots, and a start puts it back. From format 12 the slots are in the segment, and have its marks.
Before that they are a file beside it. A page that an earlier release has already lost comes back only from its redo file, or from another site.

**Cost.** Up to 4 KiB more for each write. Until the upgrade is finalized, also a second sync, for which the next write waits. See [the decision](../torn-pages.md).
