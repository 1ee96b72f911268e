# The last site could not go on, if it had lost power just as an epoch began

- **Kind:** hang
- **State:** mended
- **Test:** `TestLastSiteGoesOnThoughItHadNotSavedItsEpoch` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. East heard of a new epoch, wrote its first entries, and lost power before it had saved `control`. The
other sites were then lost. The steps of the runbook did not help: east's segment was taken for proof that
[its `control` was old](two-sites-lose-control-files.md), and the operator was told to restore a backup.

**Cause.** Control passed a revision on while it was still saving it, and nothing ordered the two writes.

**Fix.** No segment of an epoch is written until `control` has that epoch, or has it as the proposal that the council would decide again.

**Cost.** In a new epoch, the first write of a node that had not saved the proposal waits for that file. That is two syncs.
