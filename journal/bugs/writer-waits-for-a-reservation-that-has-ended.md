# Writers of hot rows waited half a second more than others after a hand-off

- **Kind:** promise
- **State:** mended
- **Test:** `TestReservationThatEndsInAHandOffKeepsNoWriterWaiting` in `internal/harness/sim`; also `TestCommitWaitsOnlyForReservationsInForce` in `internal/adjudicator/reservation`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A slow node paused commits for 1.5 s, and the writers of a hot row for 2.2 s.

**Cause.** A reservation that was passed on to the new epoch kept its lease of 0.4 s, though its client had given it up meanwhile. Besides,
a commit of several rows went before waiting requests only once it had met two reservations, and the clients of a machine that was known to
be slow still got full leases.

**Fix.** What was passed on for a gateway ends with its first words to the new adjudicator, which say what its clients still have. No
request is granted while a commit is waiting for its rows, but for commits that come after its own way was clear. The clients of a slow
machine keep no writer waiting.

**Cost.** A lock request can wait for one more reservation, of a row that it does not want.
