# A hung disk was not left for one that had just recovered

- **Kind:** promise
- **State:** mended
- **Test:** `TestHungDiskIsLeftForOneThatHasJustRecovered` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** Commits stalled for 5 s.

**Cause.** So that the role does not run ahead of the news when all disks are slow, a successor's disk must have been quick for 5 s.

**Fix.** Once no frontier has moved for a second, any disk that is well now will do.

**Cost.** None.
