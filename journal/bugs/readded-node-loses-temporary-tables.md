# After its node was removed and added again, a connection's `DELETE` emptied a lasting table

- **Kind:** lost data
- **State:** mended
- **Test:** `TestSessionEndsWithItsTemporaryTables` in `internal/sql/session`
- **Found by:** a test of the operator's tools on real processes

**How it showed.** An idle connection had a temporary table with the name of a lasting one. Its node was removed, and added again over a minute later, with no restart. The connection's next statement went to the lasting table.

**Cause.** The others drop the temporary tables of a node that is no member, on the belief that its sessions never come back. Nothing ended them.

**Fix.** A node that finds itself removed ends the sessions that have temporary objects, with 57P01, well before those are dropped. So does one that finds such a schema gone.

**What it does not cover.** A node that is paused or cut off from before its removal until after it is added again finds that out only within 10 s of its return.
