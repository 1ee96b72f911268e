# How does a write keep away from the entries before it?

The redo file of [the last entry on syncs](one-sync.md) is gone. It lost acknowledged commits in three ways, and had shown no gain in CPU at peak.
