# After a restart just behind `member abandon`, the cluster waited for the abandoned site again, and the command could not help

- **Kind:** hang
- **State:** mended
- **Test:** `TestSealDoesNotWaitForAnAbandonedVoter` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. One of two voting sites was abandoned, and the adjudicator restarted before the third site had caught
up. Nothing committed until the abandoned nodes were started on empty disks.

**Cause.** The seal did without a voter only while the operator's request was pending. The revision that grants it may keep the log, and the
abandoned nodes then stay among its former voters.

**Fix.** A voter that is marked as abandoned counts as having answered from an empty disk, which is all that it could ever do, once all
other voters have answered (`wipedReports`).

**Cost.** None.
