# A slow `FOR UPDATE` over many rows gets none while others keep taking those that it finds

- **Kind:** hang
- **State:** open
- **Test:** `TestSlowAndLargeStatementGetsARowThatOthersKeepTaking` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** A statement that takes over a second, and picks from over 10,000 rows, finds its row gone at each grant, and starts over. It keeps the rows that it no longer wants until it ends.

**Cause.** Other statements reserve their scans after two misses. This one [may not](slow-client-reserves-a-whole-table.md), since all writers of the table would wait for its next pass.

**Fix.** None yet. It could lock more of the rows that it would pick next after each miss, as `SKIP LOCKED` offers them. But the executor can pass over a row only for that clause. To give up the unwanted rows early would lose the progress that it makes where the same few rows keep coming back.

**Cost.** None.
