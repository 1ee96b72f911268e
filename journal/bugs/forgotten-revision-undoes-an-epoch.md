# A cluster that served went back an epoch, and stopped for good, when an emptied site's own disks returned

- **Kind:** hang
- **State:** mended
- **Test:** `TestForgottenRevisionUndoesNoEpoch` in `internal/harness/sim`
- **Found by:** a tester of a fix

**How it showed.** East was down while the others revised epoch 1 four times. Then all stopped. Central was emptied, and west got an old `control`
and lost its stores. The cluster recovered from west's logs, as revision 2 of epoch 2, and committed. When central was started on its own disks, every
node went back to revision 5 of epoch 1, whose seal waited for ever.

**Cause.** Revisions were compared by their numbers alone. Those rise with the epochs only while the council remembers what it has decided.

**Fix.** Within a generation, no node adopts a revision of an earlier epoch. It adopts a later epoch with a lower revision only if
[both other sites have it](fail-over-adopts-another-history.md), and it is told of one. In a single history none of this changes anything. Two histories that have each gone on are
told apart by [the founders of their epochs](twin-epochs-are-not-told-apart.md), within the limits that are given there.

**Cost.** A disk that comes back with a later epoch, but a lower revision, than the one that runs takes no part, and must be emptied. That was read, and not run.
