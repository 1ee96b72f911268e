# A `false` of `tidewater.outcome` that a `setval` or a signal follows stands, although its run is then thrown away

- **Kind:** promise
- **State:** limit
- **Test:** `TestRunThatSetsASequenceAndIsThrownAwayForbidsNoName` in `internal/harness/sim`
- **Found by:** the mending of [what a discarded run leaves](discarded-run-leaves-its-signal.md)

**How it showed.** A function asked after an overdue request, took a sequence back, and then waited for a row. Its next run no longer found that request overdue, and did not ask. The request got 23505 all the same.
So it is after a signal, after one run has asked after more than 256 KiB of names, and before format 11.

**Cause.** What cannot be taken back may rest on the `false`, so that must be final first. The run can still lose afterwards, [as with a signal](signal-before-a-wait-stands.md).

**Fix.** None. If the `false` were held back, a sweeper could end a connection for a request that then commits. As it is, the request is declined, its client is told so, and every later answer agrees. Nothing commits twice.

**Cost.** None.
