# A drain ended although the heir had reached no holder of the history

- **Kind:** lost data
- **State:** mended
- **Test:** `TestDrainWaitsWhileNoHolderOfItsHistoryIsInReach` in `internal/harness/sim`
- **Found by:** a review of the code

**How it showed.** In the simulator. The three holders of a log were down, and the drain of one said that its disk could be deleted.

**Cause.** A node said that its history was whole when it had nobody left to ask.

**Fix.** A gap that only an absent member could fill keeps it from saying so, unless that member is leaving too, or the leaving mate has said that it has no more. An heir that does not hear a leaver which is alive does not count.

**Cost.** If two nodes are dead and no other has some of their history, [which is not likely to have been trimmed](removal-waits-for-a-second-dead-holder.md), the removal of the first waits until the second is being removed too. It says so.

**Repair.** A slot that is lost must be dropped, and its tables copied anew. Start an archive in a new place, and then take a backup.
