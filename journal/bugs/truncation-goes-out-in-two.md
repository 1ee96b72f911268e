# One TRUNCATE could go out as two, which stopped a subscriber for good

- **Kind:** promise
- **State:** mended
- **Test:** `TestPostgreSQLAppliesOddCommits` in `test/e2e`
- **Found by:** a review of the change before its release

**How it showed.** A transaction truncated a table, rolled that back, updated the table to which it refers, and truncated both. The subscriber refused to truncate the second by itself.

**Cause.** A key keeps the place at which it was first touched, so the updates came between the two emptyings.

**Fix.** For subscribers, the emptyings of a commit are put together in rounds.

**Cost.** None.
