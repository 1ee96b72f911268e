# Names that PostgreSQL 15 allows were syntax errors

- **Kind:** promise
- **State:** mended
- **Test:** `TestAsPostgreSQL` and `TestNumbersOfLaterReleasesAreRead` in `internal/server/pgwire`
- **Found by:** an outside review of 099e3b7

**How it showed.** A column `system_user`, a function `json_value` or a parameter `json` got 42601. `1_000` worked, and `10_000_000_000` got 22P02.

**Cause.** The parser is PostgreSQL 17's.

**Fix.** Such words are replaced by names of the same length before the parse, and put back in the tree. Quoting them would have moved every error's position. Numbers are put into plain digits.
