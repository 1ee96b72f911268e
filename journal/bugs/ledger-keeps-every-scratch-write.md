# Writes to scratch files got slower for as long as a node ran

- **Kind:** promise
- **State:** mended
- **Test:** `TestLedgerForgetsOldWritesThoughNobodyAsksForRoom` in `internal/base/cluster`
- **Found by:** a review of [an earlier fix](copy-of-rows-reserves-no-room.md). No release had it

**How it showed.** In the test, ten minutes of writes left 2,400 entries in the ledger of the node's disk. Each further write went through them all.

**Cause.** A ledger forgot old writes only when it was asked for room. This one is asked only while the node copies rows.

**Fix.** It forgets them at each write too.

**Cost.** None.
