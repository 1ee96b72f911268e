# Values that a transaction had claimed ahead outlived a `setval`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestValuesClaimedAheadDoNotOutliveASetval` in `internal/sql/session`
- **Found by:** a tester of the core, on real processes

**How it showed.** `setval(seq, max(id))` ran while another transaction was open, and had drawn nothing. Two rows then got one id.

**Cause.** That transaction had claimed its value with its snapshot, and nothing checked the claim against a later `setval`.

**Fix.** A claim of an earlier message is dropped if the site knows of a later `setval`. If it is used, the commit conflicts with any `setval` since the snapshot.

**Cost.** Such a transaction can get 40001 for a `setval` that came after its last draw. One that writes nothing, has set the sequence itself, or is replayed [had only the site's check](held-over-value-outlives-a-crossing-setval.md).
