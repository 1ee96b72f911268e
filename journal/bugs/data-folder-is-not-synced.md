# A power loss soon after the first start could take the whole data folder

- **Kind:** lost data
- **State:** mended
- **Test:** `TestDataFolderOutlastsAPowerLoss` in `internal/node`

**How it showed.** In reading the code.

**Cause.** The node made its data folder, and never synced the folder that has its name.

**Fix.** It syncs every folder above its own at each start.

**Cost.** None.
