# A connection lacked the stored settings of its database for its whole life

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestNoConnectionWorksWithoutItsStoredSettings` in `internal/sql/session`
- **Found by:** a tester of the operator's tools

**How it showed.** `tidewater` logged in at a node that was starting on an empty disk, or at another site just after `ALTER DATABASE … SET`. Its later writes went to another schema, nine hours off.

**Cause.** That login, and any without a password to the default database, went by the site's own catalog, or by none. Others did so after a second. Nothing looked again.

**Fix.** Every login takes a fresh snapshot. One that cannot is provisional, so that an operator still gets in. Before its first use of the database it is compared with a fresh catalog, and the connection ends with 57P01 if its role or its settings differ.

**Cost.** Those logins now take a round trip between sites.
