# `DISABLE TRIGGER USER` of a partitioned table switched off a partition's own triggers

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `alterations.txt`
- **Found by:** a comparison of schema changes with PostgreSQL 15, after 8a43593f

**How it showed.** Rows were stored without what such a trigger sets. `ENABLE` switched them on likewise.

**Cause.** The command was passed on whole.

**Fix.** In a partition it reaches only the triggers that are copies of the table's.

**Cost.** None.
