# A change from serial to identity repeated ids

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestColumnThatGetsASequenceMissesNoNewRow` and `TestSequenceThatIsReadAndThenEndedMissesNoDraw` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** A migration gave a column an identity, and set that from the old sequence's `last_value`. Another site inserted id 11 before its commit. The next row got 11 too.

**Cause.** In PostgreSQL the `ALTER TABLE` keeps writers out. Here it takes no lock, and `last_value` is read without a check.

**Fix.** A transaction that gives an existing column a sequence conflicts with any row that comes to the table, however it has learnt the highest id.
One that reads `last_value` and then drops or restarts the sequence conflicts with any draw, unless it has moved that sequence itself.

**Cost.** Such a migration may get 40001 beside writers. Its retry has the table or the counter reserved.
