# After a cancelled `nextval`, a short `CYCLE` sequence gave one value twice in a row

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCancelledCallersLeaveNoValueOfAShortCycleWithTheirNode` in `internal/sql/sequence`
- **Found by:** a developer who read the code

**How it showed.** A caller was cancelled while its node claimed 1 of a cycle of ten. Another node gave 2 to 10 and then 1, and the first
node gave 1 next.

**Cause.** The node kept the value for its next caller, however much later that came.

**Fix.** In a cycle of up to 128 values, a node drops those that nobody waits for. Longer cycles have blocks, as with `CACHE` in PostgreSQL.

**Cost.** A cancelled caller leaves a gap.
