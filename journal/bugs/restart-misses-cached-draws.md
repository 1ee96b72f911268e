# A `RESTART` above `last_value` missed draws from the node's own block

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRestartAboveLastValueClearsTheNodesBlock` in `internal/sql/session`
- **Found by:** a tester of the core, on real processes

**How it showed.** A migration read `last_value` of a sequence with a `CACHE`, and restarted it just above. An id that another connection of its node drew in between was given again.

**Cause.** `last_value` was exact within the node's block, but a draw from that moves no counter, and so raised no conflict.

**Fix.** A transaction that may go on to write is told the end of the block, as in PostgreSQL. To draw beyond that moves the counter.

**Cost.** Such a restart leaves a gap.
