# A time zone that was set as a number read back with the other sign

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `statementsettings.txt`
- **Found by:** an outside review of 8a43593f

**How it showed.** After `SET TIME ZONE -8`, `AT TIME ZONE current_setting('TimeZone')` was 16 hours off.

**Cause.** The setting was kept as written. As a zone's name, a number counts hours to the west.

**Fix.** It is shown by POSIX's name, `<-08>+08`, and a named zone by its own spelling.

**Cost.** None.
