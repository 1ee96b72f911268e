# Some passwords were accepted, and then could not log in

- **Kind:** promise
- **State:** mended
- **Test:** `TestPasswordsArePreparedAsInPostgreSQL` in `internal/sql/password`
- **Found by:** an outside review of 099e3b7

**How it showed.** With U+200B, U+1806 or U+1D2C in it, or only U+00AD, a password got 28P01 from libpq.

**Cause.** The library's SASLprep differs from libpq's in its order of steps, and in one table.

**Fix.** We take libpq's steps. A password that was affected must be set again.
