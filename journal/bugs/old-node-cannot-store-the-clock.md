# During an upgrade, a node of 0.1.0 could not commit some writes that read the clock

- **Kind:** hang
- **State:** mended
- **Test:** `TestOvertakenReadingAbortsOnlyOnceTheUpgradeIsFinalized` in `internal/adjudicator`
- **Found by:** a review of the change before its release

**How it showed.** Under `spread`, with two of three nodes upgraded and no other load, half of the third's insertions of `clock_timestamp()` got 53000. 0.1.0 does not have this bug.

**Cause.** A new adjudicator [aborts an attempt whose reading may have been overtaken](start-of-a-call-can-follow-its-clock.md), and relies on the gateway to start its retry at a fresh snapshot. A gateway of 0.1.0 does not, so each try lost.

**Fix.** That rule begins with format 10.

**Cost.** Until the upgrade is finalized, a call's `start_ts` can follow a later reading, as in 0.1.0.
