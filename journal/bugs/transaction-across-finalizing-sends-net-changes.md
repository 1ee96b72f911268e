# A transaction that was open while an upgrade was finalized sent only its net changes

- **Kind:** lost data
- **State:** mended
- **Test:** `TestNoCommitAfterAnUpgradeSendsOnlyItsNetChanges` in `internal/sql/sqltest`
- **Found by:** a review of [the journal of changes](../every-change.md), and two testers on real processes

**How it showed.** A transaction inserted a row into an outbox and deleted it again, and committed after `tidewater upgrade finalize` had returned. Subscribers got no event.
At a site that was late, it could even have begun afterwards.

**Cause.** It went by the format of its snapshot's catalog, which has no journal, and the commit that raises the format conflicted with nobody.

**Fix.** A transaction that needs a journal and cannot have one relies on a definition that the upgrade changes. That is checked even if all its writes cancel out.
So it gets 40001, or is run again if it came in one message, and its retry sends every change.

**Cost.** That one retry, and one more read for such a transaction until the upgrade is finalized. An upgrade from format 11 disturbs nobody.
