# A transaction that was run again after `ALTER SEQUENCE … MINVALUE` got one value twice

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestAttemptRepeatsNoValueAfterItsSequenceWasNarrowed` in `internal/sql/session`
- **Found by:** a developer who read the code

**How it showed.** Its first attempt drew 1 to 3, and the least value was then raised to 3. The second attempt got 4, 3 and 4.

**Cause.** An attempt gets the values of the last one again. At one that was out of range it drew a new one, and added that to the same run
of values, where it was still to come.

**Fix.** An attempt draws a new value only when it has used or passed over all the old ones.

**Cost.** None.

**Repair.** Look for duplicates in columns that have no unique index, and whose sequence was narrowed while in use.
