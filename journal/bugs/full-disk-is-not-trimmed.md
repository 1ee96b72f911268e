# A node whose disk was full removed no segment of its logs

- **Kind:** hang
- **State:** mended
- **Test:** `TestTrimmingNeedsNoRoom` in `internal/storage/commitlog`
- **Found by:** a review of the change before its release

**How it showed.** In a lab that keeps 1 MiB of history, one disk was filled while its logs had 8 MiB. Half a minute later the other nodes had 0.8 MiB, as that one has at 099e3b7.
It kept all 8, so the room that it could have made by itself never came.

**Cause.** [The file `log/secured`](node-stays-behind-while-a-site-is-away.md) is written in the lane that removes segments, ahead of them. A write that fails was to hold nothing up.
But on a node's own file system a write does not fail for lack of room: it waits. The test had used one that fails. `log/used` is made in the same lane.

**Fix.** Writes in that lane go to the file system that does not wait, and are tried again at the next trimming.

**Cost.** None.
