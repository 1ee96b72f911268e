# A disk that was refused still fed abandoned commits to another node's store

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRefusedDiskAnswersNothing` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, after two sites had been lost. West was catching up from central's log, just as central was restarted
on its old disk. West's store got a commit that the cluster had gone on without, and a later update built on it.

**Cause.** Only control shunned the new process. The other cores send their questions to a node, which counts as alive until its last
process is given up, and took whichever answer came.

**Fix.** Once a cluster has had an abandonment, its other cores get messages only from processes whose pings control has accepted.

**Cost.** In such a cluster, what a node sends in its first moments may have to be sent again.

**Repair.** Empty the data folder of any node that was catching up at that moment.
