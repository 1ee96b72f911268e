# Sites that were emptied in turn, each as soon as the last one served, lost the history of changes

- **Kind:** lost data
- **State:** mended
- **Test:** `TestEmptiedNodeServesOnlyOnceItHasItsHistory` in `internal/harness/sim`
- **Found by:** a review of the documented limits

**How it showed.** Readers got 72000. The rows stayed.

**Cause.** A node served once it had its rows, and only then began to fetch its logs. Only status told of that.

**Fix.** A node that starts on an empty disk, or on one that a revision shows to be old, serves once it has all the history that holders within reach can give it, or another node of its site has that.

**Cost.** Such a node serves later: by 21 s or more for a full `history_mib` of 1 GiB, and by more for a reader that is far behind, or over a narrow link.

**Repair.** A slot that is lost must be dropped, and its tables copied anew. Start an archive in a new place, and then take a backup.
