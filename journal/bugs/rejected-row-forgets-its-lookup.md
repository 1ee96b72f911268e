# A `SKIP LOCKED` subquery forgot the lookup of a row that its reader rejected

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLookupOfARowThatAQueuesReaderRejectsIsChecked` in `internal/harness/sim`
- **Found by:** a tester of the core, on real processes. No release had it

**How it showed.** A unique value passed from a row that the reader's `WHERE` rejected to one that it accepted. A later one-message query still found nothing, and a write skew committed.

**Cause.** [An earlier fix](query-locks-other-rows-than-postgresql.md) treated a rejected row as a skipped one, which also takes back the read of the index entry that led to it.

**Fix.** That entry stays read.

**Cost.** None.
