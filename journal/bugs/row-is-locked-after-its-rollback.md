# `NOWAIT` found a row locked after its holder's `ROLLBACK`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRowIsFreeOnceItsHolderHasBeenAnswered` in `internal/harness/sim`
- **Found by:** a tester, with a script on real processes

**How it showed.** A worker at a far site rolled back, or went back to a savepoint. A nearer client then got 55P03 from `NOWAIT`, or an empty queue from `SKIP LOCKED`. So it was after an exception handler, and after one message that locked and only read.

**Cause.** The gateway sent its Unlock, and answered the client at once.

**Fix.** It first waits until the adjudicator has had the Unlock (`txn/release.go`). It renews its lease in the same stream, and that has an answer, so no message is new and older adjudicators serve as well.

**Cost.** A round trip to the adjudicator for whatever unlocks rows without being decided there. A node that is out of touch answers after 0.7 s, by when its lease has run out.
