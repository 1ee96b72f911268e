# Each `setval` of a sequence with `CYCLE` could leave a row for ever

- **Kind:** security
- **State:** mended
- **Test:** `TestSetvalOfACycleLeavesNoRowsBehind` in `internal/sql/session`
- **Found by:** a test of real processes through their clients

**How it showed.** An ordinary role set such a sequence to its end and drew from it, thousands of times in a statement. That filled every disk, until even a `DROP` got 57P03.

**Cause.** Each generation counts its later laps in a row of its own, which nothing deleted, and which counts against no role.

**Fix.** A `setval` deletes the row of the generation that it ends, and never writes those of its own transaction's earlier ones. A schema change of a sequence still leaves a few rows, as do the calls that 0.1.0 has made.

**Cost.** One more read in a `setval` of such a sequence.
