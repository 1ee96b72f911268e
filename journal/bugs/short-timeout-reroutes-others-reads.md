# One client's short `statement_timeout` sent its neighbours' reads to a further store

- **Kind:** promise
- **State:** mended
- **Test:** `TestReadThatIsGivenUpLeavesItsNeighboursWaiting` in `internal/storage/store`
- **Found by:** a review of the change before its release

**How it showed.** Two reads shared a message to a store, and the deadline of one passed. The reply was then thrown away, and the other read asked the next store, which may be at another site.

**Cause.** A whole message was taken for lost at the first deadline in it. That did no harm while deadlines were seconds away, but a trip of the clients' loop ends with its statement's timeout.

**Fix.** Only the keys of the read that is given up leave the request. The others keep their places in its reply.

**Cost.** None.
