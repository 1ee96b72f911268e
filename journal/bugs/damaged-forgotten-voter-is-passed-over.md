# After two sites were spoiled, the cluster ended an epoch below a commit of which a damaged log still told

- **Kind:** lost data
- **State:** mended
- **Test:** `TestDamagedLogOfAForgottenVoterIsNotPassedOver` in `internal/harness/sim`
- **Found by:** a developer who tried to break a fix

**How it showed.** In the simulator. It is [the forgotten voter](forgotten-voter-has-the-commit.md) again, but with a bad byte in its log,
or with the end of that cut off. The cluster served without the commit, or stalled, and the emptied site's own disk could then no longer
bring it back.

**Cause.** A seal asked such a node only if its status listed more than the voters had, which it does up to the first damage. Nor did a seal
wait for the damaged log of a node that is no voter.

**Fix.** If the other sites' disks are not enough to end a log because some are blank, a seal asks every node within reach. It waits while
one has entries after damage, or a watermark, beyond the end. That is the rule for voters, and with one spoiled site it never waits.
Status names that node and says what to do. At first it only asked for nodes to be brought back, though all were within reach.

**Cost.** A recovery from a power loss beside an emptied site takes a round trip and up to 0.15 s longer for each log, if some nodes do not vote.

**Repair.** If the disks of two sites were ever spoiled at once, ask `tidewater.outcome` about what was acknowledged before.
