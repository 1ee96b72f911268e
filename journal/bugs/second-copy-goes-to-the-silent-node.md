# A request's second copy could go to the silent node

- **Kind:** test
- **State:** mended
- **Test:** `TestCopyPassesAnyNumberOfConnectionsToItsFirstNode` and `TestRequestsOfAnUnreadyNodeNeedNoBudget` in `internal/harness/workload`
- **Found by:** a run on separate machines

**How it showed.** Fewer than 70 requests of a silent store's clients waited 2.1 s, where the others waited 552 ms at most.

**Cause.** We infer it from the code and that small number. The generator let a copy pass only 16 idle connections to its first node, and those stand in runs.
A request has one copy, so both then waited until the node was given up. The later budget for copies could strand such requests too.

**Fix.** A copy waits for another node while the site has a usable one. The requests of a node that is not ready need no budget.

**Cost.** None.
