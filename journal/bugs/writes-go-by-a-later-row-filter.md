# Writes went by a row filter that was set after them

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a test of clients and connectors, on real processes

**How it showed.** A transaction wrote a table, and then changed its row filter. The subscriber got a row that the old filter excluded, and missed one that it included. A list of columns had the same flaw.

**Cause.** A commit went by the definitions that it left.

**Fix.** Such a change begins [the transaction's events](commit-gives-a-renamed-table-one-name.md), so each write goes by the filter and columns of its time.

**Cost.** Later writes of that transaction are logged a second time. It needs format 10.
