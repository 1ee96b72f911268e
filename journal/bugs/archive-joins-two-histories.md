# An archive joined two histories after the data folders were put back

- **Kind:** lost data
- **State:** mended
- **Test:** `TestFilesOfTwoHistoriesAreNotJoined` and `TestArchiverStopsAfterFoldersArePutBack` in `internal/server/backup`
- **Found by:** a review of 8a43593f, on real processes

**How it showed.** All folders were put back from copies. The archiver went on, the check said "whole", and a restore had the transfers of both
histories.

**Cause.** A history was the cluster's id and generation, which come back with the folders. Files only had to meet by their timestamps.

**Fix.** An epoch's founder has a random number, so an epoch and a timestamp name one state. A file ends at its epoch's cut, and its name has that
epoch and the one that it follows. A backup names its own. The node, the check and the restore compare them. A hash of the file before would not do:
two archivers' files overlap, and an archiver may be unable to decrypt.

**Cost.** New formats, which a node sends only under format 10, and to commands that ask for them. One more file for each epoch. Files of 0.1.0 name no epoch, and are
taken on trust.
