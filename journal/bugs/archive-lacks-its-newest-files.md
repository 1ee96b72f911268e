# An archive that lacks its newest files passes for whole

- **Kind:** lost data
- **State:** limit
- **Test:** `TestArchiveThatLacksItsNewestFilesIsNotWhole` in `internal/server/backup`
- **Found by:** a review of the documented limits

**How it showed.** After a copy that stopped early, `archive check` says whole, and a restore with no `--before` ends early. Both print the end that they found.

**Cause.** The folder is then, byte for byte, what it was when its last file was the newest.

**Fix.** None is possible from the files. Had the cluster and the archiver been lost at that earlier moment, the same folder would be the whole archive, and must restore. Only a witness outside it can tell the two apart.

We tried three on paper. A file that names the newest is one more file for the copy to miss, or to take early, and ends the rule that files never change. A mark of an orderly stop is absent after every disaster, which is when it would be read. The cluster's own mark is gone then too, and while it lives it is that of the furthest of all its archives, so it would refuse a sound one that lags. The operator has a witness that works: `--before` fails unless the archive reaches that moment.

**Cost.** None.
