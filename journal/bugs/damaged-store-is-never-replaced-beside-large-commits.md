# A damaged store is not replaced while large commits go on

- **Kind:** hang
- **State:** mended
- **Test:** `TestDamagedStoreKeepsNoMoreLinksThanASoundOne` in `internal/storage/store`
- **Found by:** a review, with a script on real processes

**How it showed.** One block went bad beside a stream of commits of 1.2 MB. The new store was not done after 100 s, nor 30 s after they stopped. Beside commits of 0.96 MB it takes 10 s.
The damaged store grew from 0.2 GB to between 2.4 and 3.9.

**Cause.** A damaged store moves no pieces (`move` in `store/links.go`), and `Backlogged` does not bound its links. So each large commit adds an overlay for good.
The replacement is filled through all of them, and a row costs the square of their number.

**Fix.** A damaged store moves all but eight links, while sound stores have all its buckets. Otherwise it keeps its pieces, which others may need as patches.
If the damage itself stops the move, the replacement is filled from a sound store once there are 64 links (`TestStoreThatCannotMoveItsLinksIsCopiedFromAnother`). An overlay remembers its key, so a row's cost is linear.
To stop taking commits, as a sound store does, would never end: a copy is complete only once the store has passed its newest chunk.

**Cost.** A damaged store writes each large commit once more. One that cannot move its links still gathers them until it is replaced.
