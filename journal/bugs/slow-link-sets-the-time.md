# A link that is slow one way set a node's time, though all clocks were right

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStartBehindALinkThatIsSlowOneWayKeepsTheTime`, `TestLinkThatIsALittleSlowOneWayMovesNoTime` and `TestLinkThatStaysSlowOneWayMovesNoTime` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** A node that started behind a delay of 800 ms one way had a `now()` 397 ms off. One that stayed behind it began to drift there after some minutes.
If all nodes started so, the cluster's timestamps stayed astray.

**Cause.** An offset supposes that both ways take as long. Only a link's recent slowing cast doubt on it, so a link that was slow from the first ping, or had long been, was believed.

**Fix.** If half of a round trip can account for an offset that no healthy clock has, the peer's clock is taken to agree with the node's own (`wallOf`). Fencing still goes by the offset.
`TestClockSetOverASlowLinkComesBack` had used this bug to put a time ahead, and now does that directly.
The rule first held only for round trips of over 400 ms, and a tester then moved a time by 170 ms.

**Cost.** A node that starts behind such a link, with a clock that is wrong by less than half a round trip, keeps that error. An offset of up to 85 ms is still believed, since healthy clocks can have it.
