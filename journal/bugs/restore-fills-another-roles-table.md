# `restore --table` could fill another role's table

- **Kind:** security
- **State:** mended
- **Test:** `TestOneTableGetsItsNameOnlyIfItIsWhole` in `internal/server/backup`
- **Found by:** a black-box test of 8a43593f, on real processes

**How it showed.** A schema's owner replaced the staging table by one of its own. The repeated restore gave it rows that it might not read.

**Cause.** The table was known by a name and a comment that any role can write.

**Fix.** It must also belong to `tidewater`, have no grants, and be no partition.

**Cost.** None.
