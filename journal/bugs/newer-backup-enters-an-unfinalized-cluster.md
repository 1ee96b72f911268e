# A backup of format 10 was restored into a cluster that could still go back to 0.1.0

- **Kind:** promise
- **State:** mended
- **Test:** `TestNewerBackupIsRestoredOnlyOnceTheUpgradeIsFinalized` in `test/upgrade`
- **Found by:** a review of the formats, and then on real processes of both releases

**How it showed.** A cluster was started with 0.1.0, and upgraded but not finalized. It took a backup of a finalized one, in which a table had a grant. Back on 0.1.0,
its status was healthy, and every query got `the stored catalog is corrupt`. No release had this.

**Cause.** A node compared the backup's catalog with the newest format that its release speaks, and not with the cluster's.

**Fix.** The first step of a restore compares it with the cluster's, changes nothing if that is older, and says to finalize. A catalog gets a format a second after its cluster, or never if there is no schema.
So the command also goes by the formats of the backup and of the archive's files that it needs. One table still restores, since its rows and columns are alike in both formats.

**Cost.** A restore to a moment just before an upgrade was finalized is refused too, if the archive's file for it is of the new format.
