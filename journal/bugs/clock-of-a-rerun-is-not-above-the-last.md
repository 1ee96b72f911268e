# `clock_timestamp()` runs back after a slow link has led a gateway's time ahead

- **Kind:** promise
- **State:** open
- **Test:** `TestClockRisesAfterALinkThatWasSlowOneWay` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** Seed 80000071 at 1a46208e failed the check *drawn*, with every wall clock right. A commit from west-2, stamped 7.889776, kept the time 7.930725.
The next commit read its row and kept 7.889778, which is 41 ms less.

**Cause.** It has two parts.

1. West-2's link was slow for 2.9 s, with round trips of 1.3 s. Once its last good ping was over `recentWindow` old, the other clocks seemed 575 ms ahead, as they do when the delay is one way.
   `clockKeeper.tend` heeds an estimate's `Doubt` when it fences, but not when it steers. `Steady.Slew` took the node for one that is apart, and hurried it 300 ms ahead in 1.2 s.
   It came back at 50 ms a second for most of the way, so it served clients while 175 ms ahead, three seconds after the link had healed.
2. `term.floorOf` stamps a commit above its gateway's reading only up to `maxClockLead`, which is 80 ms. It commits a later reading as it is.
   That limit bounds healthy wall clocks, but nothing holds a node's steered time to it.

The first guesses were wrong: calls at the adjudicator, the hand-off and rounding to microseconds have no part in it. The two commits were 2 µs apart only because the first had taken the timestamps 80 ms ahead.

**Fix.** None has been tried. What each option lacks:

- To run the attempt again at the adjudicator is not enough. `clock_timestamp()` is never below `now()`, which is the same gateway's reading.
- A larger `maxClockLead` lets one gateway take everybody's timestamps that far ahead, and only moves the limit.
- To steer only by the part of an offset that exceeds its `Doubt` should mend this case. It does not mend a clock that was set over a link that had never been fast.
- To hold the request until the adjudicator's clock is within `maxClockLead` of its reading and of its `now()` should mend all cases. That needs a bounded queue, and a refusal for a lead of seconds.

The test runs that seed, which another commit may not bring to the same place.

**Cost.** None.
