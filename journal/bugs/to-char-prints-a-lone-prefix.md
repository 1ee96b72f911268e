# `to_char` printed a `TM` that PostgreSQL takes for a prefix

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLonePrefixOfToCharChangesWithTheFormat` and `testdata/templates.txt` in `internal/sql/sqltest`
- **Found by:** a tester, beside a live PostgreSQL

**How it showed.** `to_char(d, 'STMT-YYYYMM')` gave `STMT-202701`, where PostgreSQL gives `ST-202701`.

**Cause.** `TM` counted as a prefix only before a pattern. Also, the letter after a lone `FM` could begin another prefix.

**Fix.** From format 12 both are read as PostgreSQL reads them.

**Cost.** A template that relied on it must put the letters in double quotes.
