# A DO block of 130 bytes kept a processor for ever, outside any slot

- **Kind:** security
- **State:** mended
- **Test:** `TestLoopThatCatchesRefusalsCanBeCancelled` in `internal/sql/engine`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A loop made a call that is refused as too much work (54000), caught that, and tried again. It heeded neither
`statement_timeout` nor a cancel request nor its client's going, and took no slot. A role with no privileges could do so on every processor
of every node.

**Cause.** The refusal came first where a statement reports its work, and reset the count. So the statement never got as far as asking for a
slot, or whether it was cancelled. A refusal for memory or for a slot had the same effect on the latter.

**Fix.** A refused call pays for being refused, and every report asks the transaction before it raises anything. Two kinds of cast that were
not charged at all now are.

**Cost.** None.
