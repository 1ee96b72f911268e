# While a store was lost or slow, a scan for a few rows took its site seconds

- **Kind:** promise
- **State:** mended
- **Test:** `TestBorrowedPageHasOnlyTheRowsThatMatch` in `internal/storage/store`; also `TestScansDoWithoutAVerySlowStore` in `internal/harness/sim`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** With one node of east dead, a transaction that filtered a table of some 20,000 rows twice took 3.2 s. Beside a node that
was 300 ms slow, one with two small scans took 2.6 s.

**Cause.** A store at another site sent every row of the span, as slowly as a copy goes, in pages that began small. And a scan always waited
for a late store of its own site.

**Fix.** The request carries the filter, and the store sends only the rows that match. After a page with none, the next is of the largest
size. A scan does without a store whose answers take over 40 ms, unless its pages are large and it has no filter.

**Cost.** The lending store spends up to 20 ms a page on the filter. Requests for scans have a new field. A borrowed scan that wants most
rows is as slow as it was.
