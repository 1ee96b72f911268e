# A few added columns took gigabytes at every node, and again at each start

- **Kind:** security
- **State:** mended
- **Test:** `TestPaddedDefaultsTakeNoMemoryInTheCatalog` in `internal/sql/engine`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `ADD COLUMN c char(10000000) DEFAULT 'x'` takes a hundred bytes of the catalog, and 10 MB wherever that is decoded. A
table may have 1,600 such columns.

**Cause.** The value for older rows is kept in the catalog with its trailing spaces as a count. [The bounds on
padding](padded-row-exhausts-memory.md) were on rows alone.

**Fix.** A default with over 1 KiB of padding is written to the rows, and not kept in the catalog.

**Cost.** To add such a column rewrites the table. Columns that an earlier release added still take their memory, until they are dropped.
