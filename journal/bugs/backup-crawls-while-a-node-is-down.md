# A backup took a round trip for each table in each bucket of a node that was down

- **Kind:** hang
- **State:** mended
- **Test:** `TestBackupOfManyTablesWhileANodeIsDown` in `test/e2e`
- **Found by:** an outside review of 099e3b7

**How it showed.** A backup of 100 empty tables had not ended after 75 s. With all nodes up it took a second.

**Cause.** It made one scan after another, for each bucket and table, and those of the missing buckets went to another site.

**Fix.** One page goes through up to 2,048 tables of a bucket, and the first pages of 16 buckets are asked for at once. That backup now takes about a second.

**Cost.** A backup holds up to 16 pages of about 1 MiB.
