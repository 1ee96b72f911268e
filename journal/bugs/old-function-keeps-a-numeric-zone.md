# A function that 0.1.0 made with `SET timezone = 9` kept the wrong sign

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOldFunctionsGetTheNamesOfNumericZones` in `internal/sql/migrate`
- **Found by:** fresh testing of the operator's tools

**How it showed.** After the upgrade, `AT TIME ZONE current_setting('TimeZone')` in it was still 18 hours off, and its own dump answered otherwise.

**Cause.** A function stores its setting as it is shown, and the fix of that reached only new functions.

**Fix.** A step of format 10 names such zones. It sets aside what was computed by those functions that may read the setting.

**Cost.** An index on one of those must be built again.
