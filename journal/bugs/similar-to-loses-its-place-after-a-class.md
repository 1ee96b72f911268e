# `'a.b' SIMILAR TO '[[:alpha:]_]+'` was true

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/regexps.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The separator `\"` was also taken for a quotation mark.

**Cause.** The bracket that ends `[:alpha:]` was taken for the end of the list, and so was a `]` that came first in it.

**Fix.** Brackets are counted as PostgreSQL counts them.

**Cost.** None.
