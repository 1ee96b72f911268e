# The audit log missed a change that only a rerun made

- **Kind:** security
- **State:** mended
- **Test:** `TestChangeThatOnlyARerunCanHaveMadeIsInDoubt` in `internal/sql/session`
- **Found by:** a test of the operator's tools, on real processes

**How it showed.** West dropped a table just after east had made it, and its node was killed before the answer. The table was gone, and no log had a line.

**Cause.** A pending note was left only if the gateway's own attempt succeeded. That one failed at its older snapshot, and the adjudicator's rerun committed.

**Fix.** After an attempt that fails, the note names each statement of the message that a rerun can make (`changesOfARerun`).

**Cost.** A schema change that fails writes a note too. Its line in doubt has no `command`.
