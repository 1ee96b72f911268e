# An open transaction drew from a block that a `setval` had voided

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOpenTransactionDrawsFromNoVoidedBlock` in `internal/sql/session`
- **Found by:** a test of real processes through their clients

**How it showed.** A loader stored ids by hand and called `setval`. Seconds later a transaction that had been open since before drew the same ids from its node's block, and committed them.

**Cause.** It read the sequence's generation at its old snapshot, unchecked. [The fix for claims](claimed-values-outlive-a-setval.md) had left out blocks.

**Fix.** In each later message it goes by the generation that its site knows, and its commit conflicts with any `setval` since its snapshot.

**Cost.** A local read for each such message, and 40001 for a writer that has drawn so beside a `setval`. As with claims, one that writes nothing, or has set the sequence itself, [had only the site's check](held-over-value-outlives-a-crossing-setval.md).
