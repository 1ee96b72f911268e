# At a site that is cut off, a clock that runs slow stretches max_staleness

- **Kind:** wrong answer
- **State:** limit
- **Test:** `TestStaleReadIsBoundedThoughTheClockRunsSlow` in `test/e2e`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** With its clocks at half their rate, a site serves reads for twice their bound after it is cut off. An ordinary quartz is
wrong by less than one part in 10,000.

**Cause.** The node measures its snapshot's age by its own clocks.

**Fix.** None is possible for any rate. A node that hears from nobody cannot tell a clock at half the rate from half the time, and a read
that crosses no link has nothing else to go by. Fresh reads trust no clock.

**Second reading.** It stands where both of a machine's clocks are slow, as with one quartz. To stop serving soon after a cut would only shrink the error, since those clocks time that too.
But a node does have something else to go by if only the monotonic one is slow. [That is mended](suspended-node-serves-an-old-snapshot.md).

**Cost.** None.
