# With several adjudicators, a load after two truncations has half the room

- **Kind:** promise
- **State:** open
- **Test:** `TestLoadAfterTwoTruncationsFitsWithSeveralAdjudicators` in `internal/harness/sim`
- **Found by:** a tester, before 0.3.1 was released

**How it showed.** Under `spread`, `TRUNCATE b; TRUNCATE a` and a load of 60 MB into `a`, both published, gets 54000. Release 0.3.0 commits it. After `TRUNCATE a, b` it still commits.

**Cause.** A `TRUNCATE` after any other write [needs a journal](../large-commits-in-order.md), which repeats the rows. With several adjudicators a commit is whole, and both copies count towards its 96 MiB.

**Fix.** None yet. Without the journal, subscribers would get the two statements as one, with the options of the first. To leave it out of the count would double the largest entry of a log, which backups and links are sized for.
[Pieces with several adjudicators](some-large-commits-cross-whole.md) would mend it.
