# Roles moved again and again among disks that were all slow

- **Kind:** promise
- **State:** mended
- **Test:** `TestRolesStayAmongDisksThatAreSlowByTurns` and `TestPauseOfANodeIsNotBlamedOnItsDisk` in `internal/harness/sim`
- **Found by:** runs under load on busy machines, and a rough run under the race detector

**How it showed.** Six nodes shared one busy disk. Revision followed revision, each because some node had "a slow or full disk", and the adjudicator moved too.

**Cause.** A disk counts as slow after four syncs of over 60 ms, and as well after four quicker ones. Disks that are alike cross that line at different moments,
and a plan gave the votes to whichever was on its good side just then. A node's own pause also counted as the time of a sync, and one of under 300 ms as its peers' silence.

**Fix.** A slow disk loses its roles only to one that has been [clearly better](../slow-disks.md) over the last seconds. A time of over 45 ms in which a node did not run counts against neither its disk nor its peers.

**Cost.** A disk that turns slow just after its neighbours have been slow keeps its roles for up to 5 s longer, unless commits stand still.
