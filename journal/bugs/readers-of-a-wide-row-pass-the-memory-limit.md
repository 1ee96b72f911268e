# Readers of one wide row took a node to six times its limit of memory

- **Kind:** promise
- **State:** mended
- **Test:** `TestOnlyAFewReadAHugeRowAtOnce` in `internal/storage/lsm`, and `TestWideRowIsNotKeptAboveTheLimitOfTheHeap` in `internal/txn`
- **Found by:** a tester, on 0.3.0

**How it showed.** 400 connections read the title of a row of 10 MB at the same moment. A node with a limit of 600 MiB grew to 4 GiB, and then refused nearly all of them.

**Cause.** Each reader had the row copied before it was charged. And what transactions keep went by a fixed 4 GiB, whatever the node's limit.

**Fix.** A store reads only two rows of over 128 KiB by their keys at a time, and the other readers wait with nothing in hand. A transaction that keeps over 128 KiB looks at the limit of the heap.
With only the second, the node still grew to 2.9 GiB. With both it stays near its limit, and serves most. With four at a time it refused over half.

**Cost.** Reads of such rows have only two requests at the disk at a time. Scans, and rows that come from another node, have no such turns.
