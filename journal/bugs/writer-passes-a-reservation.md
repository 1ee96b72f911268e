# With no fault, a writer got ahead of a FOR UPDATE, which then got 40001

- **Kind:** promise
- **State:** mended
- **Test:** `TestReservationOutlastsAHandOffWithNoFault` and `TestRerunElsewhereSpoilsNoReservation` in `internal/harness/sim`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** In the hand-off that drains a node or gathers a table. And under `spread`, with no hand-off, in a few simulator seeds of a million.

**Cause.** A new epoch began with an empty queue, and a near writer was decided before a far gateway had reasserted its client's reservation. And reservations in a gathered table
are known only at home, but a rerun at another adjudicator could come to write that table.

**Fix.** The last home passes its reservations on, and unless the epoch is a fail-over the new adjudicators wait for that. Such a rerun goes back to its gateway.
A lone adjudicator that moves between sites is waited for only if [it has said that it has reservations](first-reservation-is-lost-in-a-move.md).

**Cost.** A planned hand-off can pause for up to 0.3 s longer. There is a new message, and a flag in the epoch's record, which old records read as unset.
