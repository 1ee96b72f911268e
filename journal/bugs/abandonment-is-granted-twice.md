# A site that had been abandoned and emptied was shunned again by a node that had slept through that

- **Kind:** hang
- **State:** mended
- **Test:** `TestRequestToAbandonIsGrantedOnce` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. A node heard the request to abandon west, and was then cut off until west had been emptied and taken in
again. For the rest of half a minute it ignored west. In the council it would have had west abandoned once more.

**Cause.** A request counted as granted only by a revision that marks the member. A node can skip all of those.

**Fix.** A request names the member's generation, and is void once that has risen.

**Cost.** None.
