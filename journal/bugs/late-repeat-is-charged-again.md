# Under the recipe for retention, a late repeat could be charged again

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRetentionRecipe` in `test/clients`
- **Found by:** a review of the promises

**How it showed.** Once a request's partition had been dropped, its repeat was stored as a new request if the table had a `DEFAULT` partition or one from `MINVALUE`, or
if the range was made again. In a table that is partitioned by `now()`, every repeat was. [The manual](../../docs/operate/retention.md) only warned of these.

**Cause.** The recipe relied on there being no partition for an old id, and nothing recorded which ids had been given up. The database cannot refuse such partitions
itself: they are valid in PostgreSQL, and it does not know that a key is a request's id.

**Fix.** The transaction that detaches a partition also raises a `CHECK` on the table, which every present and future partition inherits. It is `NOT VALID`, and so reads no row.
For a table that is partitioned by the server's time, the recipe keeps the ids in a second one. The test runs the page as it is printed, and then tries each case.

**Cost.** One comparison for each row that is written.
