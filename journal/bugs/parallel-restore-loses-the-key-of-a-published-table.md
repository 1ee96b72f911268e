# `pg_restore --jobs` leaves a published table without its primary key

- **Kind:** promise
- **State:** mended
- **Test:** `TestPublishedTableGetsItsKeyAndIdentityInOneMessage` in `internal/sql/session`
- **Found by:** tests of dumps, restores and upgrades on real processes, after 8a43593f

**How it showed.** A dump had a publication `FOR ALL TABLES`, and a table with `REPLICA IDENTITY USING INDEX` of its primary key. Adding the key got 0A000.

**Cause.** An idle worker creates the publication before the keys, and `pg_restore` sends the key and the identity in one message. Adding the key copies the rows.
`setOutlets` in `internal/sql/ddl` takes that copy for changes that would be published, though a rewrite is never sent.

**Fix.** The rows of a rewrite no longer count as changes. A published table takes no other writes after one.

**Cost.** None.
