# A hand-off made a row's writers wait for an idle client twice

- **Kind:** promise
- **State:** mended
- **Test:** `TestHandOffGivesAnIdleClientNoSecondLease` and `TestLateCommitKeepsItsTurnInAHandOff` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, a client locked a row and went quiet. If the adjudicator changed as its lease was ending, a writer
waited 2.5 s, and otherwise 1.1 s.

**Cause.** A gateway reasserted each reservation with a whole new lease, since the hand-off might have kept its client from committing.

**Fix.** Only a client that was committing, or waiting for rows or for its snapshot, gets a whole one. Any other gets what is left of its
own.

**Cost.** A client whose reads are held up by a fail-over gets 40001 somewhat more often.
