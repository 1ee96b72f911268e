# An emptied node returned the later the longer the cluster had run

- **Kind:** hang
- **State:** mended
- **Test:** `TestEmptyStoreCopiesRowsRatherThanReplayALongHistory` in `internal/harness/sim`
- **Found by:** the referee, on real processes

**How it showed.** After 12 to 14 minutes of light load, an emptied node or site committed nothing for over 30 s.

**Cause.** A store copied rows only if the logs no longer reached back to it. Until the first trim an empty one replayed the cluster's whole life, at a pace that gives way to commits, and served nobody meanwhile.

**Fix.** A store that began empty takes the copy if it is over 40 s behind what two sites have flushed (`copyIsQuicker`). The conditions of any rebuild still hold: live peers must have every bucket.

**Cost.** None was seen. A node that returns on its own disk still replays all that it missed, which `history_mib` bounds.
