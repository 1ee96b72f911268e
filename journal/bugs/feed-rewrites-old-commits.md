# The change feed showed old commits under today's names, and nothing of a TRUNCATE

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFeedKeepsTheNamesThatACommitUsed` and `TestFeedShowsThatAllRowsHaveGone` in `internal/sql/engine`
- **Found by:** the outside review of 0f3ed47

**How it showed.** After two tables or columns had swapped names, a reader was told that an old row had gone to the other.

**Cause.** All commits were named by the reader's catalog. A `TRUNCATE` wrote no row, so a reader that kept a copy kept the old rows.

**Fix.** Each renaming keeps the definition from before it in a row, whose version says until when it held. A commit is shown under the names that
held when it ended. A `TRUNCATE`, and a rewrite before its inserts, shows one `delete` whose key is `{}`.

**Cost.** Readers meet a new kind of row. [Other schema changes](feed-shows-no-schema-changes.md) came later.

**Repair.** None is possible for a renaming that an earlier release made. That kept no former names: they were only in the commit of the catalog before, which
history may have dropped long ago. Commits from before such a renaming keep the names that the earlier release last showed, until they too leave the history.
