# A function that numbers rows gave several rows one number

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/interleaving.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The cases `volatile-function-misses-earlier-rows`, `volatile-default-misses-earlier-rows` and
`volatile-condition-misses-earlier-rows`: any `STABLE` or `IMMUTABLE` function in the statement or in a check hid the rows already
written from a volatile one.

**Cause.** Such a statement computed all its rows before it wrote any, to keep its writes from the other function.

**Fix.** If a volatile function uses tables, rows are always written one by one. The others, `IMMUTABLE` ones too, read through
the view of the statement, also in checks, defaults and `COPY`. A volatile function counts also if a `STABLE` one calls it, and a
join does not fetch ahead of a subquery that has one.

**Cost.** Such a statement fetches its keys one by one. One that writes many rows, and calls a `STABLE` function that reads
tables, keeps what it overwrites in memory.

**Repair.** Look for duplicates in columns that such a function fills, with `GROUP BY … HAVING count(*) > 1`.
