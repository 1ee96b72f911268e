# `tidewater.outcome` said `false` of a name that committed before the asker did

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSnapshotThatMovesDoesNotPassANameBy` in `internal/harness/sim`
- **Found by:** a tester of 0.3.0

**How it showed.** One message charged again each request in doubt that had not committed, and then attached a partition. The first try committed meanwhile, and both charges stood.

**Cause.** The question only peeked at the name. The attach took a survey, which moved the snapshot past the name's commit. The attempt then found a fate there, and took that for the name being forbidden already.

**Fix.** One function forbids names, for a question's own transaction and for an attempt that writes. It reads each name as a part of that transaction and judges it again. If one has committed, the attempt is made again.

**Cost.** A question that forbids a name reads its row twice at its own site.
