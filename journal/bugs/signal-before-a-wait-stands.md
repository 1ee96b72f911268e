# A signal that is sent before a wait stands, although its run is then thrown away

- **Kind:** promise
- **State:** open
- **Test:** `TestRunThatWaitsAndIsThrownAwaySignalsNobody` in `internal/sql/session`
- **Found by:** the mending of [what a discarded run leaves](discarded-run-leaves-its-signal.md)

**How it showed.** A function ended the connection that a row named, and then took a lock. The row had changed by then, so its next run ended nobody, and said so.

**Cause.** The lock may be the target's, so the signal must be sent before the wait. And whoever gets a lock must see what was committed meanwhile, so the function must be run again after it.

**Fix.** None yet. The run could lock what it has read before it signals, but a message gives up its row locks when it starts over for an advisory lock, and the target may hold those very rows.
To go on with the old snapshot would make the lock useless, and 40001 is promised never to come in one message. It would not bring the connection back either. Lock the rows that choose the target `FOR UPDATE` before the call.

**Cost.** None.
