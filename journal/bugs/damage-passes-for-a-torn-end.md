# Acknowledged commits vanished when damage in the middle of a log still passed for its torn end

- **Kind:** lost data
- **State:** mended
- **Test:** `TestBadLengthBeforeABadRecordHidesNoEntry`, `TestGarbageDoesNotPassForATornEntry` and `TestSegmentThatCannotBeReadIsNotRemoved` in `internal/storage/commitlog`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, with bits flipped and whole records overwritten in different entries at each site. Every entry had a good copy, and the cluster went on
without the last ones. Apart from that, a node whose disk failed all reads as it started deleted every file of its log.

**Cause.** Nothing is looked for inside a record that begins as an entry should. A length that was too great passed for that unless the very next record was whole,
and so did one piece of garbage in a thousand. Pages that could not be read were taken for zeros, also at the end of a file, and a file of zeros was removed.

**Fix.** The record's checksum is tried at every byte, and a torn entry must be within an hour of the one before. A file whose last page cannot be read is an error of the disk.

**Cost.** A node does not start while the last page of a segment is unreadable. A record whose length and checksum were both wrong still looked
torn, [until files said how far they were written](damaged-end-passes-for-a-torn-one.md).

**Repair.** As for [a bad byte](bad-byte-in-log-drops-later-commits.md).
