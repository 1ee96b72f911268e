# A call could stall the adjudicator, and so every commit

- **Kind:** hang
- **State:** mended
- **Test:** `TestRoutineMakesNoHugeValue` in `internal/sql/session`
- **Found by:** a review of the change before its release

**How it showed.** A function that compared a value with the jsonb `[1e99999]` 200 times took 340 ms in its routine, at every call, and was counted as less than 0.25 ms. An insert into a table with three columns of
`char(10000000)` took 27 ms, and a cast to an array of those 39 ms. No watchdog stands behind a routine.

**Cause.** A few bytes can stand for a huge value. Nothing paid for a constant, a comparison paid only for its left side, and spaces, a grown array and a lifted literal were paid for once they had been made.

**Fix.** A plan with a large constant or a wide char, or that makes a jsonb of a json, needs the watchdog. So does a literal with a long exponent. A comparison pays for both sides, and an array before it grows.
For what is still counted too low, a call that reports its work also looks at the clock. After 2 ms it is given up, and its routine rests.

**Cost.** Such statements take the ordinary way beside the adjudicator. A single step still cannot be stopped: reading an array of 150 times with named zones takes 2 ms.
