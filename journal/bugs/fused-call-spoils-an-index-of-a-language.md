# A fused call wrote wrong entries into an index in a language's order

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFusedCallKeepsAnIndexInALanguagesOrder` in `internal/sql/session`
- **Found by:** a developer, with random statements beside PostgreSQL

**How it showed.** Before any release had it. After some calls had inserted or updated rows, a query by an index on a column with a language's collation missed some rows, and counted others twice.

**Cause.** Such an index holds [each text's sort key](../collations.md). A [fused program](../fused-programs.md) judged by the catalog that an index with no expression holds the columns themselves.

**Fix.** The planner says whether an index holds a sort key, and a fused program writes no such entry.

**Cost.** Calls that change such an index run as flat programs.
