# `$2` in PL/pgSQL was the wrong parameter

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/rowvalues.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** It did not count an `OUT` parameter before it. An `INOUT` parameter without a name lost its value.

**Cause.** The catalog kept inputs and outputs in two lists, and not how they had been interleaved.

**Fix.** Each parameter has its `Number`. The body, `pg_proc` and dumps go by that.

**Cost.** One more field in the catalog. A function that an earlier version made has none, and keeps its numbers until it is
created again.

**Repair.** Run `CREATE OR REPLACE FUNCTION` with the original text for functions that use `$n` after an `OUT` parameter.
