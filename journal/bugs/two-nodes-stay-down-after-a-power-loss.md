# After a power loss everywhere, two machines that stay down need an operator

- **Kind:** hang
- **State:** open
- **Test:** `TestSevenNodesNeedNoOperatorAfterAPowerLoss` and `TestAbandonTwoNodesAfterAPowerLoss` in `internal/harness/sim`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** Seven of nine nodes come back on good disks, and commit nothing until the other two return or are abandoned.

**Cause.** Some site has neither of the two, and its three seats with theirs are five of nine. Those five may have decided a revision while the other four were cut off, and committed under it. If that site's disks
were then put back from a copy, which the promises allow, the seven see exactly what they would see had nothing happened. So no rule can go on in the one case and wait in the other, and to go on would lose acknowledged commits.

**Fix.** None is possible while any five seats decide. The contract says that the cluster waits when it is in doubt whether a disk is old. Status names the two nodes, and `member abandon` goes on without them.

**Second reading.** It falls if the two are in different sites, since the argument takes the quorum as given. To try: let a quorum be a majority in each of two sites. Whichever site is old, each quorum then has a good
disk among the seven. That still outlasts a site and a node, but [not all that five of nine do](../ragged-power-loss.md#the-options). Not built.
It stands if both are in one site: those two and another site must be a quorum, or a site and a node could not be lost together.

**Cost.** None.
