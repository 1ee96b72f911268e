# A power loss soon after the first start could take the whole data folder

- **Kind:** lost data
- **State:** mended
- **Test:** `TestDataFolderOutlastsAPowerLoss` in `internal/server/node`
- **Found by:** the outside review of 0f3ed47

**How it showed.** In reading the code.

**Cause.** The node made its data folder, and never synced the folder that has its name.

**Fix.** It syncs every folder above its own at each start.

**Cost.** None.
