# A commit that passed a unique value from one row to another stopped a subscriber for good

- **Kind:** promise
- **State:** mended
- **Test:** `TestPostgreSQLAppliesOddCommits` in `test/e2e`
- **Found by:** a review of the change before its release

**How it showed.** The subscriber got 23505 at each try.

**Cause.** A commit has each row once. After a swap, no order of those updates satisfies a unique index.

**Fix.** The updated entries of unique indexes name the rows that got a used value. One such row of a table goes after its other updates. The rest, and all of a large commit, go as deletions and insertions.

**Cost.** Columns that only the subscriber has are reset in those rows. A large commit of a table with a unique index is read once more, and the reader keeps a hash for each such row.
