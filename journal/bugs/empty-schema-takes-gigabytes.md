# A migration of empty tables took gigabytes

- **Kind:** promise
- **State:** mended
- **Test:** `TestChangeOfOneTableLeavesTheOthersShared` in `internal/sql/catalog`
- **Found by:** an outside review of 099e3b7

**How it showed.** 200 tables and 1,400 indexes, each made by its own statement, took a node to 3.5 GiB. On a small machine they ended in 53000.

**Cause.** Every change stored the whole catalog as plain JSON, which the logs and the stores then kept in memory. And every cached statement kept its own version of the catalog alive, which shared nothing with the others.

**Fix.** Versions share the objects that they have in common, and the row is compressed. See [the design](../catalog-size.md).

**Cost.** A change still takes time in proportion to the catalog's size.
