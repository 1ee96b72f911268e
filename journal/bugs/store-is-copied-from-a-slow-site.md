# A store is copied from a site that is seconds away, to spare the adjudicator's machine

- **Kind:** promise
- **State:** open
- **Test:** `TestStoreIsNotCopiedFromASiteThatIsSecondsAway` in `internal/harness/sim`
- **Found by:** the simulator, with the lasting seed 44040771 at 2195ade1 and 851bf771

**How it showed.** Each site had one node, and central's links were 1.7 s slower. West lost power, and had to copy its store anew. It served again 65 s after its restart, and the limit is a minute. The other sites went on committing.

**Cause.** `Copier.source` passes over a lone adjudicator's machine if any other node has the bucket, however far or late that is. So west asked central for every bucket, and never east.
It copies 16 of its 256 buckets at a time, which took 16 round trips of 3.5 s.

**Fix.** None has been made. With that rule taken out, west commits in time in the test. The rule should stay for a source that is about as near, since every commit passes through the adjudicator's machine.
