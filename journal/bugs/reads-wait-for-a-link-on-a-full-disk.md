# At a site whose disks are all full, reads of a table take seconds after a large commit to it

- **Kind:** promise
- **State:** open
- **Test:** `TestReadsPassAStoreThatCannotWriteALink` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** In `tidewater check --large --duration 70s --seed 1485792977`, all disks at central were full for 10.8 s. A large update there took 11.7 s, and a query of its table 8.6 s. No answer was wrong.
In a lab of three nodes, a sum of 2,000 rows that had just been updated there took 11.1 s.

**Cause.** Probably this, which the test shows but that run was not traced for: a store answers no read of a large commit's tables until it has written the link. Each read asks such stores first, and turns to another site only after its timeouts.

**Fix.** None yet. A trial in which a store on a slow disk refused such reads at once left the test at 15 s, and a plain scan then took 1.8 s. So a sum in the stores waits for something more.

**Cost.** None.
