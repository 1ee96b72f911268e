# After two sites were spoiled, the cluster went on without commits that a node with a slow disk had

- **Kind:** lost data
- **State:** mended
- **Test:** `TestSlowForgottenVoterIsNotPassedOver` in `internal/harness/sim`
- **Found by:** a tester of a fix

**How it showed.** On real processes. It is [the forgotten voter](forgotten-voter-has-the-commit.md) again, but its syncs took 100 ms.
The cluster served without 20 acknowledged rows that were whole in that node's log, although it was in touch.

**Cause.** To keep a fail-over short, a seal asked no node that is no voter if that was late, stuck, slow to sync, or in a choked site.
It did so even when nothing else could show where the log ends.

**Fix.** Beside blank disks, a seal waits for every node that is alive. Otherwise, one with a slow disk that says it has more is passed
over only while enough voters still run, since those have forgotten no revision.

**Cost.** A recovery from a power loss beside an emptied site waits for a stuck node until that is restarted or stopped. The log names it.

**Repair.** If the disks of two sites were ever spoiled at once, ask `tidewater.outcome` about what was acknowledged before.
