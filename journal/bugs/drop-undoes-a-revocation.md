# Dropping a table gave a revoked privilege back, and NOREPLICATION did not reach open transactions

- **Kind:** security
- **State:** mended
- **Test:** `TestDroppingAnObjectDoesNotUndoARevocation` in `internal/sql/sqltest`
- **Found by:** an outside review of 8a43593f

**How it showed.** After `REVOKE SELECT` and `DROP TABLE`, the role read the table from an open transaction, or from an imported snapshot. After `NOREPLICATION` an open transaction went on reading a slot.

**Cause.** An object that the newer catalog lacked counted as not revoked. The functions on slots looked only at the snapshot's role.

**Fix.** The grants on a dropped object count as gone, unless the role has the same privilege on a new object of that name. Nothing records who had them last, and to keep that would take a new format. The functions on slots check the newest role too.

**Cost.** A transaction of an ordinary role can no longer use what has been dropped since it began. It gets 40001, or 42501 if it is `READ ONLY`.
