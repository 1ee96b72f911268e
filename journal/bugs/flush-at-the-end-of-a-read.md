# A statement with a `Flush` before its `Sync` got 40001 at some sizes

- **Kind:** promise
- **State:** mended
- **Test:** `TestFlushBeforeASyncIsPutOffWhereverAReadEnds` in `internal/server/pgwire`
- **Found by:** a test of pg8000, which sends a `Flush` with every statement

**How it showed.** One statement outside `BEGIN`, sent in one write, got 40001 on a busy row if it was a few bytes over 1 KiB or 8 KiB.

**Cause.** A `Flush` was put off only to the end of the connection's buffer. If that ended before the `Sync`, the transaction became interactive.

**Fix.** It is put off while the socket or TLS has more input, for up to 16 MiB.

**Cost.** A system call for each `Flush` that is carried out. If the network delivers a `Flush` before its `Sync`, the transaction is still interactive: the client may be waiting.
