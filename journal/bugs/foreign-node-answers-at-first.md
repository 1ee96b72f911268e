# A node that was restarted on another cluster's folder fed that cluster's log to a healthy one

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestNodeOfAnotherClusterAnswersNothing` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. The healthy node's frontier leapt 30 s ahead, over commits that it then never got.

**Cause.** Only control asked whose a node is. The others go on sending it requests until its last process has been given up, and seals even after that.

**Fix.** Every message names the cluster whose files its sender has, and no core of another gets it. Pings pass, so that both nodes can log why.

**Cost.** Protocol: 8 bytes for each message between nodes.

**Repair.** As for [a foreign store](foreign-store-is-served.md), at the nodes of the same site.
