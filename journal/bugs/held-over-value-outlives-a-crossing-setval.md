# A value below an acknowledged `setval` was given and kept

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOpenTransactionKeepsNoValueThatAnotherHasPutAside` in `internal/harness/sim`
- **Found by:** a tester, on real processes

**How it showed.** A transaction had values in advance. Another site put a range aside with `setval`, and loaded rows into it. The first then drew a value of that range, and committed.

**Cause.** Its site had yet to hear of the `setval`, and [the commit's check](claimed-values-outlive-a-setval.md) left out a transaction that writes nothing, has set the sequence itself, or is replayed.

**Fix.** Those three read the generation and the series on a fresh snapshot before they commit. That need not be one step with the commit, since it only has to follow the draw.
To ask at each draw would have slowed every interactive insert. To delay each `setval` until all sites have heard would make it wait for a site that is down.

**Cost.** Their commit takes a round trip to the nearest site, if they have drawn a value that they had from an earlier message. They get 40001 also for a `setval` that came after their last draw.
