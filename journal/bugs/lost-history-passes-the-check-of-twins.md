# Disks of a lost history passed the check of twin epochs in three ways

- **Kind:** lost data
- **State:** mended
- **Test:** `TestStoreOfALaterEpochOfTheLostHistoryServesNothing`, `TestRevisionThatHasForgottenTheTwinEpochIsNotAdopted` and
  `TestTwoSitesOfTheLostHistoryDoNotOutvoteTheThird` in `internal/harness/sim`
- **Found by:** a review of the documented limits

**How it showed.** In the simulator, after the cluster had gone on from two spoiled sites, and their earlier disks were started:

- A store whose epoch had a higher number than the cluster's followed the cluster's logs, and served the lost rows.
- A revision that had forgotten the twin epoch was adopted by the good nodes, which then exited.
- When both sites came back, the third exited or was left out, and the lost history ran again without the commits since.

**Cause.** [The check](twin-epochs-are-not-told-apart.md) compared founders only where both sides named one for the same number. And two sites that agreed were always right.

**Fix.** A store never follows the logs of an earlier epoch than its own. An epoch with a founder is a twin of one without. A revision that has forgotten a node's epoch is not adopted if it starts below what is durable in that.
A node exits for a twin only if that has run as late as its own store. Otherwise it stays up, and its store keeps the twin's epoch from being sealed. A twin's process gets no role, and no word in the council.

**Cost.** Two sites on lost disks now wait for an operator. If the third is out of reach as they return, or both epochs began before format 8, nothing tells them from the true history.

**Repair.** As for [twin epochs](twin-epochs-are-not-told-apart.md).
