# Volatile calls came in another order or number than in PostgreSQL

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCornersDifferInSilenceNoMore` in `internal/sql/sqltest`
- **Found by:** testers of fixes, by comparison with PostgreSQL 15

**How it showed, and why.**

| case | cause |
| --- | --- |
| `SET b = nextval('s'), a = nextval('s')` drew for `b` first | the list was evaluated as it was written, and not in the order of the columns |
| `OVERRIDING USER VALUE` with several rows drew nothing for the value that it ignores | that value was never evaluated |
| a grouped subquery made its calls for groups that its reader leaves out by an aggregate or a constant | only conditions on the group's keys were pushed down |
| so did a nullable `LATERAL` whose reader tests a computed column | the condition also read the slot that tells an outer join's NULLs, which no subquery knew |

**Fix.** Each now does as PostgreSQL.

**Cost.** Where the number of calls follows PostgreSQL's plan, [it can still be another](small-differences-from-postgres.md): in 8 of 78 lookups that were generated around these cases.
