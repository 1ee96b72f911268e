# A change of replica identity took `old_row` out of earlier commits

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLaterReplicaIdentityLeavesTheOldRowsOfEarlierChanges` in `internal/sql/sqltest`
- **Found by:** tests of clients and connectors, on real processes

**How it showed.** Once a table in no publication had left `REPLICA IDENTITY FULL`, `tidewater.changes` gave NULL for the `old_row` of all its commits.

**Cause.** The feed goes by the identity that a table had at each commit, but only a published table kept its former definition for such a change.

**Fix.** Any table keeps that when it begins or ceases to log old rows: `PublishedLike` in `catalog/publication.go`.

**Cost.** One more row of the catalog for each such change.
