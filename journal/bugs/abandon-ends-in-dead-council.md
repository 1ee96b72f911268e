# `member abandon` left a council that could never decide again, although two sites had every commit

- **Kind:** hang
- **State:** mended
- **Test:** `TestAbandonDoesNotEndInADeadCouncil` and `TestOneOfTwoVotingSitesCanBeAbandoned` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Central crashed, east proposed to go on with west alone, west was lost for good, and central came back. On the operator's word the seats were recovered, and first decided that
old proposal. The command then said to restore a backup. It said the same, with no race, whenever one of only two voting sites was lost and the third came back.

**Cause.** Nodes could be abandoned only if the rest were a majority of the council. Dropping the old proposal is no way out: a node may have acted on it just before it crashed.

**Fix.** Half of a council may be abandoned. Every majority has a member of the other half, so the decision is made by all of those together (`standInFor`). If an old proposal turns out to make the
absent nodes a quorum of a log, the request is dropped, and the command stops so that the operator sees the other warning.

**Cost.** None. More than half of a council still cannot be abandoned, since those may have gone on by themselves, until [some of them have been replaced](most-of-a-council-cannot-be-abandoned.md).
