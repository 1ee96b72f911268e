# One bad byte at each site, in different rows, made an upgrade set all stores aside

- **Kind:** lost data
- **State:** mended
- **Test:** `TestConversionKeepsEveryRowThatCanBeRead` in `internal/storage/oldstore`
- **Found by:** a review of the change before its release

**How it showed.** In a lab whose data 099e3b7 had written. Every row had two good copies. After the upgrade no site had a store, and the logs had been trimmed.

**Cause.** Converting reads every block, at all sites at once, and gave up at the first bad one. This is [an old bug](bad-blocks-erase-every-copy.md) by a new way.
Pebble's slow search for a flipped bit was back too, and would have held up a start for minutes (`TestDamageToAWideRowIsFoundAtOnce`).

**Fix.** Converting finds where the damage ends, by bisection, and goes on. What lies between becomes a lost span, which fails reads as a bad block does. So the store is
damaged, and is replaced in the usual way. A read that the machine refuses loses nothing (`TestRefusedReadLosesNothing`). To drop the whole bucket would have been
simpler, but rows in different blocks of one bucket would then still be lost.

**Cost.** Some hundreds of seeks for each bad stretch. If the disk has room, Pebble's files stay, and are set aside with the damaged store.
