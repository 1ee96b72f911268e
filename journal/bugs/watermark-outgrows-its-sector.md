# With 62 logs or more, a power loss could tear the watermark

- **Kind:** lost data
- **State:** mended
- **Test:** `TestTornWatermarkKeepsTheOneBefore` in `internal/storage/commitlog`
- **Found by:** an outside review of 099e3b7

**How it showed.** In a unit test: the record had 515 bytes. A torn watermark is no watermark, so a segment that was also removed would have left no sign of its votes.

**Cause.** The one record was overwritten in place, which is whole only within a sector of 512 bytes.

**Fix.** The file has two slots of a page each, with sequence numbers, which are written in turn. A page holds all 256 logs that there can be.
A torn slot cannot be told from one that went bad after a vote. So the other slot then counts only as a lower bound, and excuses no damage in a segment (`TestBadSlotHidesNoVote`).

**Cost.** The file has 8 KiB. A vote takes one write and one sync of it, as before.
