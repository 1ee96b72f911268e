# One bad byte at each site, in different rows, made all three empty their stores

- **Kind:** lost data
- **State:** mended
- **Test:** `TestBadBlocksInEverySiteLoseNoRow` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A scan met east's bad block. East emptied its store, and its copy met the bad block of each other site in turn.

**Cause.** A store gave up all rows at its first bad block, without knowing that anybody else could read them. Nothing looked for
bad blocks, so they piled up. A second damage also deleted `store.damaged` (`TestSecondDamageKeepsTheFirstStore`).

**Fix.** A damaged store refuses only the reads that meet the damage. It builds a replacement beside itself, from its own rows and from
other stores' where those are bad, and gives way only when that is on disk (`store/damage.go`, `TestPowerLossDuringARepairCostsNoBucket`).
It does not count as a copy meanwhile, so no log is trimmed on its word. A folder is removed only if all its buckets went into a
replacement. The checkpoint is kept at both ends of the files (`TestStoreOpensWithoutItsFirstBlock`). Every table's checksums are checked
in the background (`TestScrubberFindsWhatNobodyReads`). The simulator now spoils different rows in several sites at once.

**Cost.** A damaged store writes each commit twice, and its site lacks a sound copy until the whole repair has ended. The store forgets its old
snapshots at the exchange. A restart begins the repair again. Scrubbing takes 2% of one core at most. Pebble stops writes at 1,000
levels of unmerged files, not 100. `Status` has new fields, and the store one more key, which needs no upgrade.

**Repair.** Stores that were emptied by this bug are in `store.damaged`, and no log is trimmed while some bucket is nowhere. Stop all nodes,
move each `store` away, put `store.damaged` in its place, and start them on this release. They then mend each other, as they did in a lab.
