# An acknowledged commit vanished when its file was cut or removed in two sites

- **Kind:** lost data
- **State:** mended
- **Test:** `TestCommitOutlivesTheLossOfItsFileInTwoSites` in `internal/harness/sim`, and `TestNoCutOrRemovalHidesAVote` and `TestWatermarkLiesBetweenTheVotesAndTheLog` in `internal/storage/commitlog`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. Two sites alone had the last commit, and the power failed. In both, the log's last file was then cut
within its last write, or removed, or the whole folder `log` was. The cluster went on without the commit.

**Cause.** Only a file itself said how far it had been written. Without it, or without its last write, the disk looked as if the power had
failed sooner.

**Fix.** The file `watermark`, beside the folder `log`, says how far the node has voted in each log of its epoch (`commitlog/watermark.go`).
It is synced after the entries and before the vote. A node that starts with less tells the seal so, as for a damaged end: the other copies
decide, or the cluster waits and status says why. If the watermark is missing or damaged, a file that is too short for its last write counts
as damaged, and the watermark is made again from the segments. So it is at the first start after an upgrade. An old one protects less, and
excuses nothing but a file's last write. A first attempt synced the watermark within each write of a log. On disks that take a second to
sync, commits then resumed too late for `TestSlowDisksGetOneLog`. Now one write of the watermark serves all logs, and the next entries are
written meanwhile.

**Cost.** A vote waits for two syncs, so a commit waits for four where it waited for two: see [the
figures](../what-the-fixes-cost.md#speed). Where every disk is slow [it waits for three](watermark-stops-very-slow-disks.md). Format 7. An operator
who gives up damaged entries must remove `watermark` too. [Disks that go back whole](two-spoiled-disks-lose-a-commit.md) still pass.

**Repair.** As for [a bad byte](bad-byte-in-log-drops-later-commits.md).
