# After `SET TRANSACTION READ ONLY`, a cursor whose function uses `EXECUTE` gets 25006

- **Kind:** promise
- **State:** open
- **Test:** `TestCursorThatOnlyReadsGoesOnInAReadOnlyTransaction` in `internal/sql/sqltest`

**How it showed.** The cursor had been fetched from before, and its function only read. PostgreSQL 15 gives the next row.

**Cause.** A query that has begun cannot be made read-only, so `fetch` refuses to go on with one that might write. With `EXECUTE` it cannot tell.

**Fix.** None was tried. The running query could be told, and refuse only the write itself. Until then, make the transaction read-only before the first `FETCH`.

**Cost.** None.
