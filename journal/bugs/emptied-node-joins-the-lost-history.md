# A node of the surviving site was emptied, copied an abandoned disk, and was let in

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestEmptiedNodeThatTookUpTheLostHistoryIsRefused` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, after two sites had been lost. East was started on an empty disk while it could hear only west, which
had been started on its old one. It took up that history with its rows, and the others then took it for a member like any.

**Cause.** Only the disks of sites that had restarted were vouched for. Elsewhere any disk from before the abandonment was taken to be an
early copy of the right one.

**Fix.** An abandonment vouches for the disk of every node within reach.

**Cost.** After an abandonment, no node can be started on a copy of its disk from before its process of that time began. It must be emptied.

**Repair.** Empty that node's data folder.
