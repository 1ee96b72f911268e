# The simulator charged its own setup to the cluster's recovery

- **Kind:** test
- **State:** mended
- **Test:** `TestSchemaInTinyPiecesLeavesTheClusterItsTimeToRecover` in `internal/harness/sim`
- **Found by:** a batch of the simulator's seeds

**How it showed.** In seed 7300187 a node had not committed and read 30 s after the faults had ended. The first transaction, which installs the schema, had taken 36 s, with one attempt and no stall.

**Cause.** Its node had drawn requests of one piece, fragments of 12 bytes, and a window of one request. So a few kilobytes took hundreds of round trips. A real node has 192 requests of 64 KiB on their way,
and no setting changes that. The other clients waited for the schema, so such a seed also had no load during its faults.

**Fix.** The schema still goes in tiny pieces, but with a real node's window. All other transactions keep the drawn one, and the limit of 30 s stands.

**Cost.** No random run sends a commit of hundreds of pieces one at a time.
