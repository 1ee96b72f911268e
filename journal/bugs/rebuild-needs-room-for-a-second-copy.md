# A damaged store that takes over half of its disk is not replaced until an operator acts

- **Kind:** hang
- **State:** open
- **Test:** `TestStoreThatTakesMostOfItsDiskIsReplaced` in `internal/storage/store`
- **Found by:** tests of the runbook on real processes

**How it showed.** The replacement grew until the disk was 97% full, and waited there. The site lacks a sound copy meanwhile.

**Cause.** The damaged store gives up nothing until its replacement is whole, since it may have the last good copy of some row.

**Fix.** None has been built. To free each bucket once it is copied would lose it in a crash, which discards the replacement. Left to try: a replacement that outlasts a crash.

**Cost.** None.
