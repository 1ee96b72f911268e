# A transaction that was open while an upgrade was finalized sent only its net changes

- **Kind:** lost data
- **State:** mended
- **Test:** `TestNoCommitAfterFormat11SendsOnlyItsNetChanges` in `internal/sql/sqltest`
- **Found by:** a review of [the journal of changes](../every-change.md), before it was released

**How it showed.** A transaction inserted a row into an outbox and deleted it again, and committed after `tidewater upgrade finalize` had returned. Subscribers got no event.

**Cause.** It went by the format of its snapshot's catalog, which has no journal.

**Fix.** A transaction that needs a journal and cannot have one relies on a definition that the step to format 11 changes. So it gets 40001, and its retry sends every change.

**Cost.** That one retry. Transactions that write each published row once are not disturbed. One whose writes all cancel out commits nothing, and counts as of its snapshot, in which 0.2.0's rule held.
