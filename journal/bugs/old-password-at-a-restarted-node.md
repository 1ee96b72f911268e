# An old password got in at a node that was catching up

- **Kind:** security
- **State:** mended
- **Test:** `TestNodeThatIsBehindBelievesNoPasswordOfItsCatalog` in `internal/sql/sqltest`
- **Found by:** a tester of the operator's tools

**How it showed.** A role's password was changed while a node was down. As that node replayed what it had missed, the role logged in with the old one, and kept the connection. A superuser that had been dropped took a backup in the same way.

**Cause.** A login fell back to the node's own catalog after any failure of its fresh read, and the HTTP pages read nothing else. That is meant for a site that is cut off.

**Fix.** A node that has not served since it started, or is catching up, believes no password of its own catalog. It answers 57P03, or 503.

**Cost.** Until then only `tidewater` can open that node's console, or ask for its status in SQL.

**What it does not cover.** `/metrics`, `/status` and `/traffic` still take an old password, and show no rows. The first fix refused them too. A review on real processes found that the alerts for a node that is catching up, or has restarted while cut off, could then never fire.
