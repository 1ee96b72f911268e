# A new archive never began while one node was down

- **Kind:** hang
- **State:** mended
- **Test:** `TestOnlyANewArchiveDoesWithoutHistoryThatIsAway` in `internal/server/backup`
- **Found by:** a test of the operator's tools, on real processes

**How it showed.** The logs had been trimmed since the last backup, and one node was down. The archiver ran, and stored no file. 0.1.0 does not have this bug.

**Cause.** A new archive tries to reach back to the last backup, and took a later start only on 72000. Since 302d1185, history that an absent node may have gives 57P03.

**Fix.** That error has a type, `txn.HistoryAway`, on which a new archive also takes the later start. An archive that has files still waits.

**Cost.** Such an archive does not reach back to the last backup, although the absent node might have allowed it.
