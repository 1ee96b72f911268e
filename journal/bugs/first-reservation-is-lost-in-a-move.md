# The first FOR UPDATE after an idle minute got 40001 if the adjudicator moved just then

- **Kind:** promise
- **State:** mended
- **Test:** `TestFirstReservationOutlastsAMoveToAnotherSite` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, when the adjudicator went back to its best site, and the last one's pings were a little late.

**Cause.** The new adjudicator waits for the last one's reservations only if it knows that there are some. It went by a status that is up to
a quarter of a second old.

**Fix.** Home tells the other sites with the grant itself, and then every second while it has any. Always to wait was tried, and made the
move's pause pass its limit.

**Cost.** A new message, in place of a flag in a node's status.
