# One table of format 11 was restored into a cluster that had not been finalized

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOneTableOfFormat11WaitsForTheUpgradeToBeFinalized` in `internal/server/backup`
- **Found by:** a tester of upgrades, with a lab of both releases

**How it showed.** `tidewater restore --table` took columns of `bit` and `xid8`, and a language's collation. A node of 0.2.0 then said that the rows did not match their definition, or took the column to have no collation.

**Cause.** Only SQL and the restore of a whole backup asked for the cluster's format.

**Fix.** The command refuses such a table until the cluster has format 11. A node cannot be left to do so, since it may be of the earlier release.
