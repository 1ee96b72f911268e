# A log that had lost its redo file passed for whole beside an old watermark

- **Kind:** lost data
- **State:** mended
- **Test:** `TestNoFaultOfASegmentOrItsImagesHidesAVote` and `TestLostSlotAndLastWriteHideNoVote` in `internal/storage/commitlog`
- **Found by:** a review

**How it showed.** At one site the watermark was put back and `log/redo` removed, and another site's disk was lost. The cluster called itself healthy, and lacked up to 250 ms of commits.

**Cause.** The segment trailed the redo file, and nothing in it said so. The redo file could also give a segment that had lost its mark an older one, which hid its last large write.

**Fix.** A segment has every entry before the vote. One that has lost a mark says that a write may have followed.
Files that release 0.3.0 has left have no such sign. And a segment that is put back together with the watermark is still [the same as an earlier power loss](two-spoiled-disks-lose-a-commit.md).

**Cost.** See [the decision](../torn-pages.md).
