# A slot was called lost, and the archiver gave up, while the holders of their log were only down

- **Kind:** lost data
- **State:** mended
- **Test:** `TestHistoryIsNotLostWhileItsHoldersAreAway` in `internal/harness/sim`
- **Found by:** a tester, on real processes

**How it showed.** Two nodes were down for 13 s. `wal_status` said `lost`, the reader was told to drop the slot, and the archiver to start a new archive. All was there when the two came back.

**Cause.** A holder that had been out of reach for 9 s counted as having trimmed the log.

**Fix.** History is called trimmed only if it is past the documented ages, or if every holder that may come back with its disk has said so. Otherwise the answer is 57P03, which names
the holder, and `wal_status` is null. Each try goes by the holders of the newest revision.

**Cost.** While a holder is down, a reader whose history really is gone gets 57P03 until that node is back or removed.

**Repair.** A slot or an archive that was given up on that advice must be begun anew.
