# A power loss just as a node started left its store unusable

- **Kind:** lost data
- **State:** mended
- **Test:** `TestPowerLossAsAStoreOpensLeavesAMarker` in `internal/storage/store`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** On real processes, with the power cut again and again while all nodes started. One logged that its store `has tables, and
nothing says which manifest lists them`, set it aside, and copied all rows anew. The same in every site would have left no store to copy
from.

**Cause.** Pebble begins a new manifest at each start. It creates the marker that names it, removes the old marker, and only then syncs the
folder. A file system may keep the removal and lose the creation.

**Fix.** The folder is synced before a marker is removed (store/manifest.go).

**Cost.** One more sync as a node starts.

**Repair.** The folder that was set aside is whole. If no other site has its rows, put it back, and create in it an empty file
`marker.manifest.000001.MANIFEST-N`, where N is the highest number of its manifests.
