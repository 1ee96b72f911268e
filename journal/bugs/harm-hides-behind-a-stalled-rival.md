# The check excused a stall of a hot row if an honest retry was stalled with it

- **Kind:** test
- **State:** mended
- **Test:** `TestHarm` in `internal/harness/check/judge`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A writer and a retry that both waited a second for one row passed the judge of harm.

**Cause.** All the time that such a rival was open counted as its reservation, also that in which it waited itself.

**Fix.** All of a wait counts again. A client's record cannot tell when a reservation was in force.

**Cost.** `check --hostile` can blame an attack for waits behind honest clients' reservations.
