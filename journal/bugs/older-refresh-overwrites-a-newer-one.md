# A materialized view went back in time

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOlderRefreshNeverOverwritesANewerOne` in `internal/harness/sim`
- **Found by:** a reading of the code behind the promises, and then a script on real processes

**How it showed.** A slow `REFRESH` committed after a later `REFRESH … CONCURRENTLY`, and the view showed older totals again.

**Cause.** Neither's reads of the source were checked, and they wrote no key in common: one gives the view new ids, and the other changes no definition and may find no row to change.

**Fix.** Each refresh reads and writes one row that stands for its view. That row is new, so the fix holds from format 10 on.

**Cost.** A refresh that changes nothing now commits a write.
