# `now()` went back by seconds when a cut was healed

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLatePingsDoNotMoveTheTimeOfDay` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** Just after a site had been cut off for 4 s, one of its inserts got a `DEFAULT now()` 1.55 s before that of the same connection's last one. All clocks were within their bound.

**Cause.** The first pings had been 3 s on their way, all of it in one direction. So the other clocks seemed 1.5 s behind, and the node took its timestamps to be astray and told that time.

**Fix.** While round trips are slow, a node makes no change to its time of day that half of one could account for.

A link that stays slow in one direction is [another bug](slow-link-sets-the-time.md).

**Cost.** None.
