# `clock_timestamp()` ran back after a slow link had led a gateway's time ahead

- **Kind:** promise
- **State:** mended
- **Test:** `TestTimeIsNotSteeredByALinkThatIsSlowOneWay` and `TestCommitWaitsUntilItCanBeAboveAClockThatIsFarAhead` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** Seed 80000071 at 1a46208e failed the check *drawn*, with every wall clock right. A commit from west-2, stamped 7.889776, kept the time 7.930725.
The next commit read its row and kept 7.889778, which is 41 ms less.

**Cause.** It has two parts.

1. West-2's link was slow for 2.9 s, with round trips of 1.3 s. Once its last good ping was over `recentWindow` old, the other clocks seemed 575 ms ahead, as they do when the delay is one way.
   `clockKeeper.tend` heeded an estimate's `Doubt` when it fenced, but not when it steered. `Steady.Slew` took the node for one that is apart, and hurried it 300 ms ahead in 1.2 s.
   It came back at 50 ms a second for most of the way, so it served clients while 175 ms ahead, three seconds after the link had healed.
2. `term.floorOf` stamps a commit above its gateway's reading only up to `maxClockLead`, which is 80 ms. It committed a later reading as it was.
   That limit bounds healthy wall clocks, but nothing held a node's steered time to it.

The first guesses were wrong: calls at the adjudicator, the hand-off and rounding to microseconds have no part in it. The two commits were 2 µs apart only because the first had taken the timestamps 80 ms ahead.

**Fix.** A node steers only by the part of an offset that its link's slowing, over the last two to four minutes, cannot account for. And a request whose reading is over
`maxClockLead` ahead waits until it no longer is, or until its deadline. [One case is left](clock-of-a-rerun-is-not-above-the-last.md).

To doubt half of every long round trip would need no memory, but sites whose links are always slow would then drift apart. A larger `maxClockLead` would only move the limit.

**Cost.** Behind a link that has become slow, a node's time runs free for up to four minutes.
