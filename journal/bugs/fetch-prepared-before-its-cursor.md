# A `FETCH` that was prepared before its cursor existed always got 0A000

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFetchThatIsPreparedBeforeItsCursor` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It said that its result type had changed.

**Cause.** The cursor was looked up only at Parse.

**Fix.** It is looked up again at Bind.

**Cost.** None.
