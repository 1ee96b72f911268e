# The adjudicator kept memory for every table that was ever truncated or dropped

- **Kind:** hang
- **State:** mended
- **Test:** `TestHistoryOfTablesThatComeAndGoStaysBounded` in `internal/adjudicator/conflict`
- **Found by:** a reading of the code behind the promises, and then a script on real processes

**How it showed.** Each `TRUNCATE` and reload of a staging table cost the adjudicator 22 KiB until its epoch ended.

**Cause.** The history remembers, for each table and bucket, the last write that it has forgotten. Nothing removed those entries, and each `TRUNCATE` brings new ids.

**Fix.** Beyond 65,536 entries they are folded into a fixed array, by table.

**Cost.** After a fold, a transaction that is over 8 s old may be checked at the stores where the history could have vouched for it.
