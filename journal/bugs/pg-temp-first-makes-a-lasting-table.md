# With `pg_temp` first in `search_path`, `CREATE TABLE` made a lasting table

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `temporary-path.txt`
- **Found by:** a tester of clients

**How it showed.** A test harness meant to shadow `cards` with `CREATE TABLE IF NOT EXISTS`. The statement was skipped, and its `DELETE` emptied the real table.

**Cause.** The temporary schema is made at its first use, and a schema that does not exist was passed over in the path.

**Fix.** `pg_temp` counts as a place to create in before it exists. Where only a function's own `search_path` leads there, and the connection
has no temporary schema yet, the statement gets 0A000.

**Cost.** A connection that creates anything with `pg_temp` in its path shares no plans with others from then on.
