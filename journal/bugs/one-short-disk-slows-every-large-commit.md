# One short disk slowed the large commits of every site

- **Kind:** promise
- **State:** mended
- **Test:** `TestFewLinksWaitForRoom` in `internal/storage/store`
- **Found by:** a review of an earlier fix, with scripts on real processes

**How it showed.** Something else left one node 120 MiB of a disk of 4 GiB. After 26 large commits, one of 12 MB at another site took 8 s instead of one. No release had this.

**Cause.** A store in its reserve's last eighth [moved no link](full-disks-cannot-drop-a-table.md). Gateways send one request of pieces at a time while any store has over 24 to move.

**Fix.** Links wait for room only while the store has at most 16.

**Cost.** Further large commits can fill that disk, as they could in 0.1.0.
