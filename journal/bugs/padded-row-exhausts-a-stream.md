# One small row took gigabytes to stream

- **Kind:** security
- **State:** mended
- **Test:** `TestStreamsTakeTurnsAtAPaddedRow` in `internal/sql/replication`
- **Found by:** the outside review of 8a43593f

**How it showed.** Eight subscribers took a node to several GiB for a row of 89 bytes.

**Cause.** Its padding was decoded and copied in no budget.

**Fix.** The size is worked out before decoding. A row of over 1 MiB waits for room in a budget of 512 MiB for the node.

**Cost.** Streams take turns at very large rows. One that waits 8 s gets 53000, and its subscriber must connect again.
