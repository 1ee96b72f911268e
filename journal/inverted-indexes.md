# GIN, GiST, BRIN and `ctid`

**The problem.** Applications' migrations stop at their first `USING gin`. Most such indexes serve `@>` on a `jsonb` or an array. The others serve searches that a scan answers too, only more slowly.

None of these options was timed.

| option | why not |
| --- | --- |
| accept every such index, and keep no entries | a query by metadata scans the table, and in a transaction conflicts with all that it scans |
| posting lists, as in PostgreSQL | all writers of a common term would write one row |
| a tree for GiST, and summaries for BRIN | their inner rows are hot in the same way, and rows have no pages to sum up |
| **an entry for each term and row, for `@>`, and no entries for the rest** | chosen |

An entry is that of any index: its term, and then the row's key. So writers do not meet, and builds, backups and conflicts need nothing new. A query scans the entries of a term, and tests the whole condition on the rows.
An index without entries says so as it is made and in `EXPLAIN`, since no option may be ignored in silence.

**`ctid`** is used for batches (`WHERE ctid IN (SELECT ctid … LIMIT n)`) and to remove duplicates. Both need only a value that names one row within a statement, and the row's key is that. A page and an offset would need a map of their own.
