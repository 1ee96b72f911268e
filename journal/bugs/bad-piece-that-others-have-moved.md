# A bad piece that the other stores have moved hides sound rows, and no store is repaired

- **Kind:** hang
- **State:** mended
- **Test:** `TestBadPieceThatOthersHaveMovedHidesNoRow` in `internal/harness/sim`
- **Found by:** the simulator, with seed 44036782 at 851bf771

**How it showed.** East and central were still damaged 30 s after the faults had ended, and reads of one table in one bucket got 57P03.
East had a bad piece of a large commit, which wrote one row of it. Central had moved that commit, and had two other rows bad, which were sound at east.
West had restarted from a flush that the logs no longer reached back to. It waits for a complete store to copy from, so it did not serve.
Every row was still on some disk, but the promise is that bad blocks cost a row only if it is bad in every site.

**Cause.** A store cannot read a row without looking at the pieces of each commit to that table which it has yet to move. It [fetches a bad piece](bad-pieces-block-repair.md) from the others,
but one that has moved the commit has no pieces, and gives rows instead. So east could not give its sound row, and central could not read its own. Each copy stopped at that row.
In the test the row is bad in both other sites. All stores are repaired if either the piece or the row is left sound.

**Fix.** Pieces are ordinary commits, so the logs have them. If no store has answered for a piece within a second, the node reads that stage from a holder of its log, and keeps what its reads have missed (`frontier/gaps.go`).
So it can also give a row that the bad piece itself wrote. A node's logs are now kept for the links that its store has yet to move, within the room that they may take for a replay.

To read up to the bad piece and stop would not do: a piece is named by its last key, so nothing tells where it begins.

**Cost.** A search reads the whole stage, for at most 16 gaps of 4 MiB. It has one question out at a time, and rests for 2 s if nobody has the log, so gaps that cannot be filled hold up no copy.
If all logs have been trimmed, the piece's rows count as bad at that store.
