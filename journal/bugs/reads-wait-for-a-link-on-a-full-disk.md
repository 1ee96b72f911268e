# At a site whose disks are all full, reads of a table take seconds after a large commit to it

- **Kind:** promise
- **State:** mended
- **Test:** `TestReadsPassAStoreThatCannotWriteALink` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** In `tidewater check --large --duration 70s --seed 1485792977`, all disks at central were full for 10.8 s. A large update there took 11.7 s, and a query of its table 8.6 s. No answer was wrong.
In a lab of three nodes, a sum of 2,000 rows that had just been updated there took 11.1 s.

**Cause.** Probably this, which that run was not traced for: a store answers no read of a large commit's tables until it has written the link. Each read asks such stores first, and turns to another site only after its timeouts.

**Fix.** There were two causes. Each read waited half a second for the link: once that has been stuck so long, the store now refuses at once (`TestReadsDoNotEachWaitForALinkThatIsStuck`).
The simulator's test showed another, which is why a first trial did not help it: its disk holds up scans too, so each round of a sum waited for a timeout. A summary now passes over stores whose disks are slow, if a good one has the rows.

**Cost.** Such a summary crosses to another site, a round trip for each round.
