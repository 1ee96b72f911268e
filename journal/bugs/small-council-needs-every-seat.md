# After a storm of restarts, eight good nodes wait for the ninth

- **Kind:** hang
- **State:** open
- **Test:** `TestEightNodesNeedNoOperatorAfterTheCouncilHasShrunk` in `internal/harness/sim`; `TestOldProposalOfASmallCouncilEndsInNoDeadEnd` shows the way out, and `TestClusterOutlastsASiteBesideTwoLostNodes` what a fix would cost
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, in one of ten storms in which nodes restart several times a second, and one then stays away. Two nodes
of a site were down at once, so the council shrank to seven seats, or to three. That may have been only a proposal, which the recovered
seats must decide first. Then most of the new council restarted.

**Cause.** In such a council, or among such voters, the absent node and one other site are enough to decide or to commit. If that site's
disks are old, nobody within reach knows of it, and the eight see just what they would see otherwise. An old proposal cannot be dropped
either: its proposer's site, the absent node and one old site are a majority of nine.

**Fix.** Once the council is small none is safe, since the cluster must wait when it is in doubt whether a disk is old. Status names the
node, and `member abandon` goes on without it and loses nothing. We built what was left, to shrink less readily, and did not keep it. A site
that was down to one node kept its three voters and seats for a while, if the other two could commit without it. Of 60 storms that ended in
a power loss and one absent node, 9 ended in this wait before. With 30 s of delay, and the adjudicator moved out of such a site, none did.
With 10 s, and the adjudicator left where it was, 6 did. But in all six ways to lose two nodes and then another site within the delay,
commits stopped, where they now go on. That cannot be avoided: to outlast that site, the last node and one other site must be a quorum, and
to do without that node after a restart they must not be. So it trades a wait that an operator ends with one command for one in which most
of the council is gone. It also cost two hand-offs when home lost two nodes, and did nothing for the test's case, in which four nodes are
down and no commit is possible without a small quorum.

No seal can help, for the same reason. Take a second history, in which another site is lost after the two nodes, and the last node commits with the third site.
The power fails, the third site is put back from a snapshot, and all but the last node return. The eight have the same disks in both histories, and to go on would lose commits in this one.

That proves a trade, and not a limit. No design both commits in the second history and goes on in the first. But the contract promises only a site and *one* more node.
To outlast a site and two is our own choice, and a design without it does not wait here, as the storms above show. So the bug stays open. To close it, either make that choice a promise, or give it up.

The wait for a node that is not the last of its site [has since been ended](../ragged-power-loss.md), where the other two sites are whole.

**Cost.** None.
