# Transactions that lock, and writes that wait for them, can all stand still

- **Kind:** hang
- **State:** open
- **Test:** `TestLockersAndWritersDoNotStandStill` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** In seed 40183 of SQL, with no fault and twelve clients on four cards, nothing ended for over 5 s. An interactive transaction had locked cards 2 and 3, and waited
for card 1, which no answer had given to anybody. All others waited too. Among them was a one-message transaction that locks card 2 and writes card 1, and two that asked for card 1.

**Cause.** Not known. It looks like a cycle through the line, which the search for deadlocks misses: a waiting write goes before the locks that are not yet granted.
But scripts with the holder and that writer, and with one more client in line, did not stand still. The run ends at the standstill, so we have not seen the timeout end it.

**Fix.** None has been tried.

**Cost.** None.
