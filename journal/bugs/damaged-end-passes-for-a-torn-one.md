# An acknowledged commit vanished when the end of its log was damaged in two sites

- **Kind:** lost data
- **State:** mended
- **Test:** `TestDamagedEndDoesNotPassForATornOne` and `TestBadLengthAndChecksumLoseNoLaterCommit` in `internal/harness/sim`, and `TestNoDamageHidesWhatWasSynced` in `internal/storage/commitlog`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. After a power loss, the last entries of a log were bad, zeroed or cut off in both sites that had them,
or in one while the other was emptied. The cluster went on without them. So it did if each site had a record whose length and checksum were
both wrong, although every entry had a good copy.

**Cause.** Nothing on disk said how far a file had been synced, so all damage without a whole entry after it passed for a write that a power
loss had torn.

**Fix.** A segment's first record is a mark of where its last two writes end, and each write replaces it under the same sync
(`commitlog/mark.go`). What lies beyond the mark was never voted for, and nor was a last write that the file is too short for. If anything
else is missing, the node tells the seal how far it may have voted, and no longer counts as one that remembers. The other copies then
decide, or the cluster waits and status says why. A file gets its name only after its first sync, so one without a whole record is damaged
too. A length that runs past the mark is known to be wrong, and the entries after it are found.

**Cost.** Format 6. Each write dirties one more page, and needs no more syncs. Files of earlier formats are read as before. The mark
cannot tell [a write whose pages came out of order](torn-write-beside-a-lost-site-waits.md), or [a file that is removed, or cut within its
last write](cut-or-removed-log-passes-for-whole.md). Those need a second sync, which came with format 7.

**Repair.** As for [a bad byte](bad-byte-in-log-drops-later-commits.md).
