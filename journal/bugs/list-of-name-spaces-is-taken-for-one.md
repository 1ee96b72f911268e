# A list of name spaces was taken for the name of one

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestListIsRefusedForASettingOfOneValue` in `internal/sql/sqltest`
- **Found by:** a tester of 0.3.0

**How it showed.** `ALTER ROLE office SET tidewater.name_space = 'fares', 'refunds'` put the office in the space `fares, refunds`. It was told `false` of every commit.

**Cause.** The values of every `SET` were joined with commas.

**Fix.** Only the settings for which PostgreSQL takes a list do. Any other gives 22023, in a session, in a function, and for a role or a database.

**Cost.** A program that relied on the joining must quote the whole value. A value that is stored already stays.
