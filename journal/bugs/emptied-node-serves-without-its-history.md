# Sites that were emptied in turn, each as soon as the last one served, lost the history of changes

- **Kind:** lost data
- **State:** mended
- **Test:** `TestEmptiedNodeServesOnlyOnceTwoSitesHaveItsHistory` in `internal/harness/sim`
- **Found by:** a review of the documented limits

**How it showed.** Readers got 72000. The rows stayed.

**Cause.** A node served once it had its rows, and only then began to fetch its logs. Only status told of that.

**Fix.** A node that starts on an empty disk, or on one that a revision shows to be old, does not serve while both its own site and another lack history that it can fetch.
So once it serves, with all sites in reach, any one site can be emptied next.

The first fix had every such node wait for its history. On a busy machine, with 480 MiB of logs, one then did not serve within 90 s, where it had after 11 s. That broke the promise of recovery for a single fault.

**Cost.** The second of two sites that are emptied in turn serves only once either has the history, which can take minutes.

**Repair.** A slot that is lost must be dropped, and its tables copied anew. Start an archive in a new place, and then take a backup.
