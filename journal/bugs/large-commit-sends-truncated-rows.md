# A large commit sent rows after the TRUNCATE that had removed them

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a review of 8a43593f, on real processes

**How it showed.** A transaction wrote a table, rewrote it and truncated it. The subscriber kept the written row. So it did the rows of a partition
that was dropped before its table was truncated.

**Cause.** A large commit's rows follow its emptyings, and only those under the very id that was emptied were left out.

**Fix.** The rows were first left out, [which lost them](rows-before-a-truncate-are-not-sent.md). They now come before the `TRUNCATE`.

**Cost.** None.
