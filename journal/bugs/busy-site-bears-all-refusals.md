# A site that is short of processors for everybody's commits bears all refusals

- **Kind:** promise
- **State:** open
- **Test:** `TestSitesShareTheRefusalsOfOneThatWorksForAll` in `internal/txn/admission`
- **Found by:** runs at peak on servers of three cores

**How it showed.** [West was spared while central starved](../room-for-calls.md#what-is-left). In the test's model, one site also works for the other's commits, and commits a quarter as many of its own. That this was the case on those servers is a guess.
A busy adjudicator does not show it: in the simulator, with three nodes and with nine, and up to 45% refused, the sites' commits were within 9% of each other.

**Cause.** A node's window closes only for its own site and for the adjudicators (`survey`). That keeps a flood at one site from the others, but every site also stores what the others commit.

**Fix.** None has been built. To follow the site that refuses most would let one sick node, or a flood of reads, slow all. Left to try: have a node report how much of its work is for other sites, which changes the format.

**Cost.** None.
