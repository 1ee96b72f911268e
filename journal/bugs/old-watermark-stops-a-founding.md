# A new cluster never formed if an emptied folder kept a watermark that named no cluster

- **Kind:** hang
- **State:** mended
- **Test:** `TestWatermarkOfNoClusterStopsNoFounding` in `internal/base/cluster`
- **Found by:** a tester of a fix

**How it showed.** All data folders were emptied but for one `watermark`, which was of format 7, or had been made anew from the segments. Status said
only that the node was in no cluster yet.

**Cause.** Such a watermark has the cluster 0, and so has epoch 0. So it [was taken to tell of that epoch's successor](watermark-of-a-forgotten-epoch.md).

**Fix.** No watermark follows epoch 0.

**Cost.** None.
