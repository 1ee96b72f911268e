# One bad byte in entries that only home had stopped the cluster until that node was restarted

- **Kind:** hang
- **State:** mended
- **Test:** `TestTailThatGoesBadAfterARestartDoesNotStopTheSeal` and `TestTailThatGoesBadUnderItsAdjudicatorDoesNotStopTheSeal` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** In the simulator. Home's log had run ahead of the other sites', and a byte of that tail went bad after a restart had read
it. No epoch began, though nothing in the tail had been acknowledged. So it was with an adjudicator that had been cut off for minutes, and
no longer had the entry in memory.

**Cause.** A node looks for damage only when it starts. It told the seal of an end that it could not copy to a second site, and the seal
waited for that copy.

**Fix.** If a sealed log is asked for an unreadable entry, and again 1.5 s later, the node starts over. The next process finds the damage,
keeps what follows it, and the seal weighs it as any other. Each entry is timed by itself, and a good read of it clears that
(`TestOnlyAnEntryThatStaysUnreadableEndsTheProcess` in `internal/storage/commitlog`). At first any two failed reads under one seal were enough.

**Cost.** That node drops its clients, at a time when the cluster commits nothing.
