# One bad byte in a store's manifest made the node delete its tables at the next start

- **Kind:** lost data
- **State:** mended
- **Test:** `TestBadByteInPebblesOwnFilesCostsNoRow` in `internal/storage/store`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** In listing all that deletes a file. A test then found the store empty, with no error and nothing set aside.

**Cause.** Pebble takes a bad record of its manifest for a torn end, and deletes the tables that later records name. It does the same to
all tables if the file that names the manifest is missing. A bad byte in its file of options kept the store from opening.

**Fix.** The manifest is written twice, and Pebble is shown the better copy (`store/manifest.go`). If that has whole records after a
bad one, or tables have no manifest, the store is set aside untouched (`TestStoreWhoseManifestIsLostKeepsItsTables`). The options are not read back.

**Cost.** One more small file, and one more sync for each flush or compaction. An existing store gets its spare at the first start.

**Repair.** One such node is rebuilt from the others by itself. If it struck every site, restore a backup.
