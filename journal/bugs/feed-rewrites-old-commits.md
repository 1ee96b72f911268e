# The change feed showed old commits under today's names, and nothing of a TRUNCATE

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFeedKeepsTheNamesThatACommitUsed` and `TestFeedShowsThatAllRowsHaveGone` in `internal/sql/engine`

**How it showed.** After two tables or columns had swapped names, a reader was told that an old row had gone to the other.

**Cause.** All commits were named by the reader's catalog. A `TRUNCATE` wrote no row, so a reader that kept a copy kept the old rows.

**Fix.** Each renaming keeps the definition from before it in a row, whose version says until when it held. A commit is shown under the names that
held when it ended. A `TRUNCATE`, and a rewrite before its inserts, shows one `delete` whose key is `{}`.

**Cost.** Readers meet a new kind of row. A renaming that an earlier release made is not known. A primary key that is built in batches still shows
nothing, so a reader that keeps rows by their hidden keys must then read the table anew.
