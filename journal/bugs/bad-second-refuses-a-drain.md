# One second of slow syncs refused a drain, and failed `/readyz`

- **Kind:** promise
- **State:** mended
- **Test:** `TestDrainWaitsForTroubleThatMayPass` in `internal/server/admin`, and `TestNodeWithASlowDiskIsNotReady` in `internal/server/node`
- **Found by:** the tests of the runbook and of hostile clients, which failed now and then on a shared disk

**How it showed.** `tidewater site drain` said that the other two sites could not commit. Asked again, it succeeded. A load balancer was told to move a node's clients.

**Cause.** A disk counts as slow after four syncs of over 60 ms. That is right for moving a log, on which every commit waits. The drain and `/readyz` used the same finding as if it would last.

**Fix.** The command asks again for up to a minute, unless a whole site is out of reach. `/readyz` fails once the disk has been slow for 5 s with no break.

**Cost.** A drain that is unsafe for a disk that stays slow is refused after a minute, and no longer at once. Such a node keeps its clients for 5 s more.
