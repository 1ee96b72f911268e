# Deletions and loads that fitted were refused for room

- **Kind:** promise
- **State:** mended
- **Test:** `TestDeletionsOfWideRowsWaitForRoom` in `internal/txn`; `TestLargeDeletionOfWideRowsMayUseTheReserve`, `TestLoadOfSeveralAdjudicatorsBorrowsOtherNodesRoom` and `TestOneOfLoadsThatDoNotAllFitCommits` in `internal/harness/sim`
- **Found by:** a review of an earlier fix, with scripts on real processes

**How it showed.** On a short disk, half of ten `DELETE`s of wide rows got 53000, and so did any large one. Under `spread`, 20 MB were refused on nine empty disks of 400 MiB. Loads that did not all fit could all be refused. No release had this.

**Cause.** [The first ledger](large-commits-fill-every-disk.md) refused whatever did not fit at that moment. It gave each gateway a fixed part, and learned a stage's size only piece by piece.

**Fix.** Requests wait for room, deletions that free room may go deep into the reserve, large requests borrow, and stages announce their size: see [the design](../reserving-room.md).

**Cost.** A refusal can now come after 4.5 s of waiting. A loan takes a round trip. Loans, announcements and the deeper reserve wait for format 10.
