# While half of a council was being abandoned, that half decided a revision of its own, or crashed

- **Kind:** lost data
- **State:** mended
- **Test:** `TestStandInIsNotToldWhatItHasAgreedTo` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, east was cut off just as it proposed, and an operator abandoned it. It then heard a heartbeat from west. The revision got two
successors, one at each site, and nodes that took different ones could commit apart. An abandoned node that had proposed nothing ended with a panic in Raft.

**Cause.** It came with [the fix for half a council](abandon-ends-in-dead-council.md). The leader takes one abandoned member to have acknowledged every entry, and
still sent the real node its messages. A heartbeat tells a member to commit as far as it has acknowledged, and is not compared with its log.

**Fix.** A member sends no Raft message to one that it does not listen to (`ignores`).

**Cost.** None.
