# Before an upgrade was finalized, a short disk refused a `DELETE` that it had room for

- **Kind:** promise
- **State:** mended
- **Test:** `TestLargeDeletionMayTakeTheReserveBeforeAnUpgradeIsFinalized` in `internal/txn`
- **Found by:** a review that read the code. No release had it

**How it showed.** With nothing spare, a deletion that needed over a twelfth of the reserve got 53000. 0.1.0 took it.

**Cause.** Format 9 has no loans, and the rule that stands in for them gave deletions no more than loads. Nor do its reports say how much of the reserve is left, which counted as none.

**Fix.** A report's level gives a bound for what is left, and a deletion may take a third of that room, as each site may be sending one.

**Cost.** 0.1.0 also took deletions beyond that third, and [three of those filled every disk](large-commits-fill-every-disk.md). They must go in batches until the upgrade is finalized.
