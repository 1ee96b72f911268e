# A large commit's rows reached subscribers shuffled

- **Kind:** lost data
- **State:** mended
- **Test:** `TestLargeCommitIsSentInItsOrder` in `internal/harness/sim`, `TestRandomTransactionsAreStreamedAsByPostgreSQL` in `internal/sql/sqltest`
- **Found by:** a tester, on real processes

**How it showed.** 1,200 events of 1 KB went into an outbox in one transaction, and came out as 529, 867, 909, 225. A reader that skips ids below its highest dropped nearly all.

**Cause.** A commit that wrote each row once had no journal, and was sent as its pieces lie: by the hash of the key.

**Fix.** Every commit in pieces that has changes for subscribers [has a journal](../large-commits-in-order.md). That counts towards no limit, and leaves nothing in the stores.

**Cost.** A bulk load into a published table takes 1.2 to 2.3 times as long to commit, and twice the room in the logs.
