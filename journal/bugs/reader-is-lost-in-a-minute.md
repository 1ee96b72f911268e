# A subscriber or an archiver that was away for a minute at peak had to begin anew

- **Kind:** promise
- **State:** mended
- **Test:** `TestLogsWaitForASlot` in `test/e2e`
- **Found by:** a review of the change before its release

**How it showed.** The slot was `lost`, and the archiver refused to leave a gap, once `history_mib` had been written.

**Cause.** Nothing told the commit logs where their readers were.

**Fix.** Each node posts the positions, and the logs are kept as for an absent node. A large commit's pieces lie before it, so those are kept until all readers have passed the commit.
A node that has just started keeps what it has until it has read the positions.

**Cost.** Up to a tenth of each disk, for 3 days after a slot or an archive was last used. One small read a second at each node.
