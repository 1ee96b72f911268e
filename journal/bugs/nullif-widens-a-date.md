# `nullif` of a date gave a timestamp, and `AT TIME ZONE 'MET'` was an hour off in summer

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` (retyping.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `nullif(day, now())` was a `timestamptz`, where PostgreSQL gives the date. And `MET` had summer time in a value, although
`CET` had none.

**Cause.** Dates and timestamps are compared in the wider type, and `nullif` returned what it had compared. `MET` was missing from the
abbreviations, and so was taken for the zone of that name. It was the only such.

**Fix.** `nullif` returns its first argument as it is, except in a table's definition, where an index may already hold the wider type. `MET`
is an abbreviation.

**Cost.** None.

**Repair.** Create again an index whose expression names `MET`.
