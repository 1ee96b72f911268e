# Writers of a hot row waited for round trips in which nobody used it

- **Kind:** promise
- **State:** mended
- **Test:** `TestTurnThatIsKeptBetweenTriesStopsNoWriter`, `TestSchemaChangeCostsARequestOneRoundTrip` and `TestTransactionWhoseNameIsTakenWaitsForNoRow` in `internal/harness/sim`, `TestBuildLeavesWritersTimeBetweenItsTwoChanges` in `internal/sql/session`
- **Found by:** a run of `tidewater check`

**How it showed.** In `tidewater check --hostile`, the p99 on hot rows was 0.24 to 0.34 s under attacks that do no harm. At 0f3ed47 it was
0.23 to 0.25 s under most of them.

**Cause.** A try that has lost without its turn waits for that before it is told, and the turn is kept until the client is back. That kept
writers out too, for a round trip, before the next try did so for another. It was rare until a transaction that begins otherwise [was no
longer taken for the retry](nowait-finds-free-row-locked.md). The check often sends a retry by another protocol, which counts as another
statement. Three more kinds of trip were wasted. A transaction whose name had been taken waited in line before it looked. After a schema
change, a `REPEATABLE READ` request fetched a fresh snapshot that it did not need. And a small table's index was published so soon after it
was announced that a request from west met both changes, and then took four round trips.

**Fix.** A turn that is only kept stops other lock requests, and no commit. A name is looked at first. A request that can be run again goes
back at once after a schema change. A build waits after its announcement, for twice as long as that took. Under ten attacks that take few
processors, the p99 on hot rows is 0.23 to 0.26 s.

**Cost.** An index or key that is built in batches takes up to 0.25 s longer. A named transaction that is sent back asks for its turn up to
a round trip later, at the adjudicator's site. Lock requests have one more flag, in format 7.
