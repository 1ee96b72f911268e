# A store that had just copied a bucket could give a damaged store only some of a large commit's pieces

- **Kind:** lost data
- **State:** mended
- **Test:** `TestStoreThatCopiedABucketAsOfALinkGivesNoPatch` in `internal/storage/store`
- **Found by:** a review of the code

**How it showed.** In a test of the store alone. It answered for all pieces of a range, of which it had only some. The store that asked would have read past the missing rows.

**Cause.** A chunk as of exactly a link's timestamp has rows in place of the pieces. Its bucket still counted as complete at that link.

**Fix.** Such a bucket becomes complete with the next layer.

**Cost.** A tenth of a second for that bucket.

**Repair.** `tidewater verify` finds a store that lacks rows.
