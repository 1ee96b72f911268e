# A sequence gave values below its new MINVALUE

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestValuesThatAreGivenBackStayWithinANewBound` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** One node had drawn 1. At another, `ALTER SEQUENCE … MINVALUE 500` was accepted, since the first one's block ended at
1,024. The first then gave 2.

**Cause.** A node that meets a new definition gives back the rest of its block, which took the counter to where the `ALTER` had not looked.

**Fix.** Values are given back only if that leaves the counter within the range.

**Cost.** A gap in such a sequence.
