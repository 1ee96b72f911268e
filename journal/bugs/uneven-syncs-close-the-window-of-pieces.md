# On disks with uneven syncs, a commit of a megabyte takes seconds

- **Kind:** promise
- **State:** mended
- **Test:** `TestWindowOpensThoughSyncsAreUneven` in `internal/txn`, and `TestLargeCommitTakesFewRoundTripsOnSlowDisks` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** In [the run R54](../runs/checks.md#latest) all nodes lost power, and then kept calling their disks slow. An update of 1,800 rows and 1.2 MB had no answer after 12 s, when the next fault killed its node. It had not committed.
Three of those seconds were the recovery, and a small write to one of its rows probably cost it an attempt. Small commits at that node took about half a second. The request was not traced.

The same commit, six times each on three nodes, in ms:

| | before [pieces](../pieces.md) | with them |
| --- | --- | --- |
| no fault | 242 to 323 | 207 to 379 |
| a third site is 400 ms slower | 709 to 773 | 191 to 497 |
| all syncs take 0 to 200 ms more, drawn anew every 200 ms | 230 to 770 | **2,430 to 6,445** |

**Cause.** A gateway's window of pieces shrinks when a round takes 50 ms longer than the promptest piece did. It cannot tell its own queue from uneven syncs, and so falls towards one request of 64 KB for each round trip. A trial build that allowed 5 s took 572 to 1,472 ms in the last row.
A piece that commits is progress, so no deadline ends the statement. The contract allows that, but names only many MiB over a slow link. A retry's reservation holds up the other writers of its rows meanwhile.

**Fix.** Each node tells the others the longest that its disk's probe has lately taken. A window of up to 1 MiB does not count twice that time, for the slowest voter, as its own queue.
[What else was tried](../pieces.md#slow-syncs-and-far-logs).

**Cost.** While one voter's disk is slow, a gateway may queue a MiB or two on a narrow link. A link whose delay varies by over 50 ms still closes the window.
