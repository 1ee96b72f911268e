# `member drain` said that the site has every row, and it had almost none

- **Kind:** lost data
- **State:** mended
- **Test:** `TestNodeIsNotDrainedBesideAStoreThatIsBehind`, `TestBlankStoreDoesNotMakeItsSiteWhole` and `TestStoreKeepsRowsThatItsSuccessorHasNotFlushed` in `internal/harness/sim`; `TestNodeIsNotCalledRemovedOnTheWordOfOneThatIsBehind` in `internal/server/admin`
- **Found by:** the outside review of 0f3ed47

**How it showed.** In three ways. A drain ended at once beside a node that had just started on an empty or old disk. A restarted node served beside such a one, which
is an operator's leave to empty another site. And a store let go of buckets that its successor had flushed less far, although the logs had been trimmed on the strength of its own flush;
a crash then left them nowhere. The command could also print "512 of the 256 buckets", and call a node removed because the one that answered had never heard of it.

**Cause.** All took a store's word that a bucket is on disk, and did not ask as of when. An empty store has every bucket, as of the beginning of time.

**Fix.** They ask `StoreStatus.DurableThrough` a timestamp. Marking a node as leaving raises the checkpoint. It is drained once the staying nodes of its site have every bucket on disk
through that and through its own last flush, and it has let go of its rows, which a store does only once its successor has flushed as far. The successor flushes at once for that. Status and the command say what a drain waits for, and the command ignores an answer from an earlier revision than the last.

**Cost.** A drain makes all stores flush once more. Without second copies, a node that restarts does not serve while a mate's disk is stuck.

**Repair.** None is needed if status says healthy: the site has then copied its rows from another.
