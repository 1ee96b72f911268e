# `COPY FROM` took a stray carriage return for the end of a row

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLinesOfACopyEndAsTheFirstDoes` in `internal/sql/sqltest`
- **Found by:** a tester of clients

**How it showed.** `1001\n10\r02\n` stored three rows, where PostgreSQL 15 gives 22P04. So text that a producer had not quoted could add
rows. In the text format, a `\.` that did not stand alone on its line was stored as a dot.

**Cause.** Any of `\n`, `\r` and `\r\n` ended any line, and the end marker was looked for only at a line's start.

**Fix.** A line is cut out before its fields are read. It must end as the first did. In the text format `\.` ends the data wherever it
stands, and a line's ending must follow it. A test under the tag `postgres` compares random data side by side.

**Cost.** The data is scanned twice. A file with mixed endings, or whose `\.` has no ending after it, is now read as PostgreSQL reads it,
which mostly means 22P04.

**Repair.** Compare the counts of rows with those of the files that had mixed endings.
