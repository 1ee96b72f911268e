# currval gave a value of another sequence, whose creation had been rolled back

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCurrvalForgetsASequenceThatWasRolledBack` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A connection created a sequence, drew from it and rolled back. `currval` of the next sequence to be created gave that
value, and not 55000.

**Cause.** A connection remembers values by OID, and a rollback gives the OID out again.

**Fix.** A new sequence draws a random number, and is remembered by both.

**Cost.** An optional field in the catalog, and up to 7 bytes for each sequence in a rerun's answer.
