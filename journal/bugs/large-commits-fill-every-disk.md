# Large deletions, or loads side by side, filled every disk

- **Kind:** hang
- **State:** mended
- **Test:** `TestLargeCommitsOfAllSitesReserveTheirRoom` in `internal/harness/sim`; `TestWholeRequestsReserveTheirRoom` and `TestScratchFilesLeaveTheNodeItsReserve` in `internal/txn`
- **Found by:** a reading of the code behind the promises, and then scripts on real processes with small disks

**How it showed.** Disks were down to their reserve, and the refusal said to delete rows. Three deletions of 500,000 narrow rows then filled them to the last byte, and not even `DROP TABLE` committed.
Nine loads of 80 MB did the same to empty disks, for a minute. And one node's scratch files could fill its disk.

**Cause.** The guard went by a report that was late, and was asked once, before a commit's first piece. It knew nothing of other commits under way, or that a large one takes its room three times.
Scratch files went by the cluster's shortage, which ignores one site's disk.

**Fix.** Room is reserved in a ledger before it is used, whether or not the disks are short. The adjudicator keeps the ledger of pieces, since it alone sees those of all nodes. It reserves with each piece
what the link will add, and the stage's end releases that. The simulator checks the balance at every step. A gateway reserves for requests of over 4 KiB that go whole, from its part of the room.
That was 1 MiB at first, and a review of the fix filled the disks with 150 rows of a million bytes at a time.
Scratch files go by the node's own disk. Tombstones are charged also beside an insertion.

**What lost.** To give each gateway a fixed part for pieces too would refuse a commit of 4 GiB on 17 nodes with 200 GiB spare. A first ledger added recent writes to the reports, and so counted them twice:
it refused loads of 15 MB on empty disks of 400 MiB. It now remembers what the report must fall to.

**Cost.** A large commit needs three times its size. The adjudicator decodes each piece twice more. At first [work that fitted was refused](work-that-fits-is-refused-for-room.md).
