# A loss of power while a node started could leave its store without a manifest

- **Kind:** promise
- **State:** mended
- **Test:** `TestManifestIsDurableBeforeItsMarkerExists` in `internal/storage/store`; `TestUpgradeIsInterruptedAtEveryWrite` in `internal/server/node`
- **Found by:** a developer, with a loss of power before each write of a start

**How it showed.** The next start found the store damaged: its marker named a manifest that did not exist. The node would have fetched all its rows again.

**Cause.** Pebble creates a new manifest at a start, and then the marker that names it, and syncs their folder once. A file system may keep the later name and lose
the earlier. The lab's disk keeps names in their order, and so never did.

**Fix.** The folder is synced as soon as a manifest has been created.

**Cost.** One sync for each manifest.
