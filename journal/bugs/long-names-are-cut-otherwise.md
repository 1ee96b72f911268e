# A long table's constraints and sequences had other names than in PostgreSQL

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMadeUpNameLosesLettersFromItsLongerPart` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Where a made-up name passed 63 bytes it lost its columns, so two of them differed only by a number, in the order of their
making. A migration that named one failed.

**Cause.** The name was cut at its end.

**Fix.** Whichever is longer of the table's name and the columns' is shortened. Existing objects keep their names.

**Cost.** None.
