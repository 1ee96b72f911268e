# `clock_timestamp()` was not above that of a commit just before it

- **Kind:** promise
- **State:** open
- **Test:** `TestClockRisesBetweenCommitsThatAreMicrosecondsApart` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** Seed 80000071 at 1a46208e failed the check *drawn*. Two calls of `invoice` from west committed 2 µs apart, a second after a hand-off. The later one had been run again, and started
after the earlier one's commit. It kept a time that was not above the earlier one's.

**Cause.** It is not known. The later time was that of its own start, so this does not look like [timestamps that are astray](clock-loses-its-order-while-timestamps-are-astray.md). The earlier call must have kept a time beyond its own commit.

**Fix.** None yet. The test runs that seed, which another commit may not bring to the same place.
