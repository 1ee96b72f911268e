# After two sites were spoiled, a log was ended below commits of which the third site's header told

- **Kind:** lost data
- **State:** mended
- **Test:** `TestNoLogEndsBelowWhatIsKnownToBeDurable`, `TestOperatorMayGiveUpWhatIsKnownToBeDurable` and `TestHeaderThatIsAheadOfItsEntriesNeedsNoOperator` in `internal/harness/sim`
- **Found by:** a developer who read the code

**How it showed.** In the simulator. The third site is behind. It hears that a commit is durable, and begins a segment before it has the
entry. The power fails, and the other two are put back from snapshots. The cluster served without that commit.

**Cause.** This is [two spoiled disks](two-spoiled-disks-lose-a-commit.md) with another sign that was not used. A segment's header says how
far the log was known to be durable, and a seal was told only of entries and votes.

**Fix.** A node's status lists the ends that it knows to be durable and does not have (`Status.Unreceived`), and a seal accepts no end below
one of those (`endsTooSoon`). With one bad site at most, an end bounds all that any quorum had, so the rule then never holds anything up.
Status says what is missing, and the own disks of either site bring every commit back. An operator who abandons a site lifts the rule.

The sign did not go into `Sealed.Lost`. That only takes one node's word away, so its mates could still end the log. And a node that is merely
behind would be reported as damaged.

**Cost.** A byte in each ping, and some 20 for each log in which the node is behind. To give up such commits takes `member abandon`.

**Repair.** If the disks of two sites were ever spoiled at once, ask `tidewater.outcome` about what was acknowledged before.
