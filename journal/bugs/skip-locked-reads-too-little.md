# `SKIP LOCKED` passed over a job that had been made urgent, and let write skew commit

- **Kind:** wrong answer
- **State:** mended
- **Test:** `skip-locked-sorts.script` and `skip-locked-twice.script` of `TestContract` in `test/e2e`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** skip-locked-misses-acknowledged-commit: one message that had to sort missed a commit that was confirmed before it was sent. second-skip-locked-erases-first: a query that had found no urgent job did not
conflict with one becoming urgent, because a later query had passed over that row.

**Cause.** Every row that would have done, and was not locked, counted as unread: also one that only sorted too late, and for every scan of the transaction.

**Fix.** Only a row that was really skipped is unread, and only for the run of the query that skipped it. A row that sorted too late is watched for what could move it ahead: a change of a column that
the order, a join or the scan's filter rests on, after which it still passes that filter. So workers that finish or delete their jobs still do not abort each other.

**Cost.** A serializable worker that sorts is aborted when the order of a waiting job changes. If it sorts over 4,096, any row between their keys counts. A request's spans have a field more.
