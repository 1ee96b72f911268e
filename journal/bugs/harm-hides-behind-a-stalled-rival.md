# The check excused a stall of a hot row if an honest retry was stalled with it

- **Kind:** test
- **State:** mended
- **Test:** `TestHarm` in `internal/check/judge`

**How it showed.** A writer and a retry that both waited a second for one row passed the judge of harm.

**Cause.** All the time that such a rival was open counted as its reservation, also that in which it waited itself.

**Fix.** A rival excuses only its own length, less what its slowest request took beyond a round trip.

**Cost.** None.
