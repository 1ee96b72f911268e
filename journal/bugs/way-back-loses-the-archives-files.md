# After the way back from an upgrade, a restore left out commits

- **Kind:** lost data
- **State:** mended
- **Test:** `TestCopiesKeepTheirFormatUntilItIsFinalized` in `test/upgrade`
- **Found by:** a review of the fixes since 0.1.0, on real processes

**How it showed.** The nodes and the archiver were upgraded, and went back before the upgrade was finalized. 0.1.0 then refused the backup that had been taken
meanwhile. It passed over the archive's files of that time, whose names it did not know, so its check and its restore succeeded without their commits. No release had this.

**Cause.** A file's format went by the releases of the command and the node, and not by the cluster's. What commits log for subscribers did not ask either:
steps, old rows for the text of a key, former names of publications, and the options of a `TRUNCATE`. 0.1.0 was not seen to misread those.

**Fix.** All of them wait for format 10.

**Cost.** So do the fixes that need them.
