# After two sites were spoiled, the cluster went on without a commit that one node still had in its log

- **Kind:** lost data
- **State:** mended
- **Test:** `TestCommitOfAForgottenVoterIsKept` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. While east was down, west's vote moved to its other node, within one epoch. After a commit, central's
disk was emptied, and west lost its stores and got old files `control`. The cluster served without the commit.

**Cause.** A seal asked only the voters of the last revision that any `control` told of. [A later epoch](two-sites-lose-control-files.md)
was noticed by its logs, and a later revision was not.

**Fix.** If a log's adjudicator is gone, a seal also asks each node within reach that says it has more of that log than the voters have. The
forgotten revisions' numbers are used again, since no disk tells of them. So the old files must not be exchanged for the right ones once the
cluster has gone on.

**Cost.** A fail-over takes a round trip and up to 0.15 s longer if a node that no longer votes has more than those that do.

**Repair.** If the disks of two sites were ever spoiled at once, ask `tidewater.outcome` about what was acknowledged before.
