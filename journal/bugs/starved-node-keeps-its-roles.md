# A node that was starved of processors, or often stopped for long, kept its roles

- **Kind:** promise
- **State:** mended
- **Test:** `TestStarvedOrStutteringNodeLosesItsRolesWithinASecond` in `internal/harness/sim`
- **Found by:** a developer who read the code

**How it showed.** Such a node was found only by its neighbours' probes, if at all.

**Cause.** A timer does not show starvation. A stop of 300 ms counted as one stall. And the council waited 1.5 s for a first member that was stopped.

**Fix.** [The node reads the kernel's accounts](../warm-heirs.md#starved-nodes), a stop counts for up to three stalls, and the next member steps in.

**Cost.** About 20 µs for each thread of a busy node, every 150 ms.
