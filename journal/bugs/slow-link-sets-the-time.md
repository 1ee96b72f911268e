# A link that is slow one way set a node's time, though all clocks were right

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStartBehindALinkThatIsSlowOneWayKeepsTheTime` and `TestLinkThatStaysSlowOneWayMovesNoTime` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** A node that started behind a delay of 800 ms one way had a `now()` 397 ms off. One that stayed behind it began to drift there after some minutes.
If all nodes started so, the cluster's timestamps stayed astray.

**Cause.** An offset supposes that both ways take as long. Only a link's recent slowing cast doubt on it, so a link that was slow from the first ping, or had long been, was believed.

**Fix.** If a round trip takes over 400 ms, and half of it can account for an offset that no healthy clock has, the peer's clock is taken to agree with the node's own (`wallOf`). Fencing still goes by the offset.
`TestClockSetOverASlowLinkComesBack` had used this bug to put a time ahead, and now does that directly.

**Cost.** A node that starts behind such a link, with a clock that is wrong by less than half a round trip, keeps that error. A link of under 400 ms is still believed, and can move a time by up to 200 ms.
