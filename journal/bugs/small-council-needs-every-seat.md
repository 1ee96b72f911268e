# After a storm of restarts, eight good nodes wait for the ninth

- **Kind:** hang
- **State:** open
- **Test:** `TestEightNodesNeedNoOperatorAfterTheCouncilHasShrunk` in `internal/sim`; `TestOldProposalOfASmallCouncilEndsInNoDeadEnd` shows the way out

**How it showed.** In the simulator, in one of ten storms in which nodes restart several times a second, and one then stays away. Two nodes
of a site were down at once, so the council shrank to seven seats, or to three. That may have been only a proposal, which the recovered
seats must decide first. Then most of the new council restarted.

**Cause.** In such a council, or among such voters, the absent node and one other site are enough to decide or to commit. If that site's
disks are old, nobody within reach knows of it, and the eight see just what they would see otherwise. An old proposal cannot be dropped
either: its proposer's site, the absent node and one old site are a majority of nine.

**Fix.** Once the council is small none is safe, since the cluster must wait when it is in doubt whether a disk is old. But the doubt is of its
own making, and it has promised to recover without an operator. Status names the node, and `member abandon` goes on without it and loses
nothing. What is left to try is to shrink less readily. Keeping nine seats would spare most of these waits, but then two dead nodes and a lost site
would stop commits, which they now do not.

**Cost.** None.
