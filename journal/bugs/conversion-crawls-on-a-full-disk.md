# On a nearly full disk, converting a store crawled

- **Kind:** hang
- **State:** mended
- **Test:** `TestConversionWritesEachRowOnce` in `internal/storage/oldstore`
- **Found by:** a review of the change before its release

**How it showed.** A store of 594 MiB that 099e3b7 had written, with 4% of the disk free, had not been converted after 150 s. With room it took 5 s, and for a while nearly twice its size.

**Cause.** Each step became a run. Those were merged, though they share no key. Merges leave the last room alone, so runs piled up, and each step was slowed for their sake.

**Fix.** All steps make one run, whose end says how far converting has got.

**Cost.** None.
