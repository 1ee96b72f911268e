# A damaged store is not replaced while large commits go on

- **Kind:** hang
- **State:** open
- **Test:** `TestDamagedStoreKeepsNoMoreLinksThanASoundOne` in `internal/storage/store`
- **Found by:** a review, with a script on real processes

**How it showed.** One block went bad beside a stream of commits of 1.2 MB. The new store was not done after 100 s, nor 30 s after they stopped. Beside commits of 0.96 MB it takes 10 s.
The damaged store grew from 0.2 GB to between 2.4 and 3.9. The test shows only that its links have no bound.

**Cause.** A damaged store moves no pieces (`move` in `store/links.go`), and `Backlogged` does not bound its links. So each large commit adds an overlay for good.
The replacement is filled through all of them, and a row costs the square of their number.

**Fix.** None yet.

**Cost.** None.
