# An adjudicator that returned served rows from before an acknowledged large commit

- **Kind:** lost data
- **State:** mended
- **Test:** `TestAdjudicatorThatReturnsServesNoOldRow` in `internal/harness/sim`; `TestTableThatWasFilledAboveACutIsNotRewound` in `internal/adjudicator/rowtable`
- **Found by:** a reading of the code behind the promises, and then a script on real processes

**How it showed.** The adjudicator was paused, or its links were slow, for a few seconds. Its successor committed an `UPDATE` of over 1 MiB. When the role came back,
calls read some rows as they were before that, and wrote on top of them. All copies then agreed on the wrong balance. Scanned rows and absent keys went the same way.

**Cause.** A deposed adjudicator goes on fetching rows until it hears of the next epoch. It filed them under the present time, seconds above the cut.
`Rewind` removed only keys that had been written. A large commit makes void the records from before it, and these seemed to be from after it.

**Fix.** A fetched row is filed under the timestamp at which it was read. The table remembers the highest, and refuses to be rewound below that; it is then dropped.
The table [checks its invariants as it runs](../table-of-rows.md#what-outlasts-an-epoch). No format changes, so a node is safe as soon as it runs this.

**Cost.** Two comparisons and an atomic load for each look-up, and one more probe of a cached line for each insertion.

**Why no test saw it.** The model test never linked. The simulator compared values, of a few rows that were soon written again, and never looked at timestamps.
