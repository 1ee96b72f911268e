# During a fault, `tidewater.changes` took 12 s to answer

- **Kind:** promise
- **State:** mended
- **Test:** `TestWaitBehindStalledReadersIsNoProgress` in `internal/txn`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. A call waited behind two others of its role, which a fault had stalled, and then waited for a holder of the next epoch's log.

**Cause.** A call that had been queued got all its time back, as if it had made progress. That was meant for a role that waits to pay for large commits.

**Fix.** It gets the time back only if its role was being paced while it was queued.

**Cost.** None.
