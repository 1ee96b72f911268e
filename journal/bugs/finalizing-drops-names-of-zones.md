# Finalizing took away the zones' names that operating systems add

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestZonesKeepTheNamesThatSystemsAdd` in `internal/sql/sqltest`
- **Found by:** a tester, on real processes

**How it showed.** A role with the zone `posix/Asia/Tokyo` fell to UTC, and a view and an index that named it failed.

**Cause.** The program's copy of the rules has only IANA's names.

**Fix.** `posix/X` and `right/X` are read as `X`, and `posixrules` as `America/New_York`.

**Cost.** A machine's files in `right/` put each change of the clocks up to 27 s later. The audit rebuilds an index on which that bears.
