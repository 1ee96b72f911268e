# A sequence is exhausted at one node while another still has values

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestSequenceIsNotExhaustedWhileANodeHasValues` in `internal/sql/session`

**How it showed.** Near the end of its range `nextval` gives 2200H, though some values have never been given.

**Cause.** Those values are in other nodes' blocks, which are only in their memory. PostgreSQL does the same with a `CACHE` above 1. No
value repeats.

**Fix.** Mended for a range of up to 1,024 values, of which a node now claims only as many as are being waited for
(`TestSmallSequenceGivesAllItsValues`). For a larger one no fix keeps the other promises. Once a node has given a value beyond another's
block, to call that block back would make `nextval` fall on one connection, which PostgreSQL's never does. So no node could keep a value
unless all the others asked it first, and each value would cost a round trip between sites, as it now does in a small range. That is 70 ms
on the default links: a transaction that draws a value would take two round trips for one, and to fill a `smallserial` would take 38
minutes, where a transaction has five. A lost node's block is lost in any design, as up to 32 values are in a crash of PostgreSQL.

**Cost.** In a range of up to 1,024 values without `CYCLE`, each `nextval` is a commit.
