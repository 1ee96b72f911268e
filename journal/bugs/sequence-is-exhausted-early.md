# A sequence was exhausted at one node while another still had values

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSequenceIsNotExhaustedWhileANodeHasValues` and `TestNodesGiveEachValueOfASequenceOnce` in `internal/sql/session`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** Near the end of its range `nextval` gave 2200H, though some values had never been given. Another node then still gave
them.

**Cause.** Those values were in other nodes' blocks, which are only in their memory. No value repeated.

**Fix.** A series of up to 1,024 values has no blocks (`TestSmallSequenceGivesAllItsValues`). For a larger one, the first caller that finds
it all claimed writes a recall. Each node that sees this forgets its blocks and commits them to the recall's row, from which a node takes
what is waited for: `sequence/recall.go`. A fault can only lose values, as a crash does in PostgreSQL. To keep every connection's values
rising as well, no node could keep a value while another gives a higher one, so every `nextval` of every sequence would cross a link. The
documents promise that it does not, and promise no order.

**Cost.** The values that come back are lower than some that their connection has had, where it would have got an error. Each takes two
round trips between sites. The first 2200H of a larger range comes after 3 s. A new system table, which backups leave out, so a restore
loses what had been returned. In a series of up to 1,024 values without `CYCLE`, each `nextval` is a commit.

**Since.** [Ordered sequences](../sequences.md) leave no values with a node, so recalls are gone. One with a `CACHE` can end early, as in PostgreSQL.
