# Transactions that lock, and writes that wait for them, could all stand still

- **Kind:** hang
- **State:** mended
- **Test:** `TestNoCycleClosesThroughAWaitingWrite` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** In seed 40183 of SQL, with no fault and twelve clients on four cards, nothing ended for over 5 s. An interactive transaction had locked cards 2 and 3, and waited
for card 1, which no answer had given to anybody. All others waited too.

**Cause.** A deadlock across two adjudicators, which neither could see. A commit of both rows waited for the first client's lock at a coordinator that was not home. Home granted the other row to a second
client, and the copy of that lock waited for the commit. The first client then asked for that row, and waited at home for the second. A lease used to end such a cycle.
We first guessed at a hole in the search for deadlocks. A dump of each adjudicator's queue showed that neither had a cycle.

**Fix.** A commit that meets an explicit lock elsewhere is sent to home, and waits there. So every wait that has no lease is in one queue.

**Cost.** With several adjudicators, a round trip for a commit that is about to wait for a lock.
