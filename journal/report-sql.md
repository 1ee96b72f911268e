# Grouping sets, percentiles, frames and materialized views

## The problem

Four of the back office's 24 statements got 0A000, and so did ordinary report SQL: `ROLLUP`, a median, a rolling seven days, and a stored daily total.

## Grouping sets

A grouped query computes its select list from each group's first row, with closures that are compiled before the keys are known. That cannot show a key as NULL.

| option | why, or why not |
| --- | --- |
| a `UNION ALL` of one query for each set | reads the input once for each, and calls volatile functions again |
| set the key's own column to NULL | wrong for `GROUPING SETS (a, a + 1)` |
| one `Group` for each set | each would need its own allowance and spill |
| **resolve the keys first, and repeat each row for each set in front of one `Group`** | chosen: summaries and spills work unchanged |

Only the last was built. Its cost is one hash lookup for each set and row, which is small once the stores have summarized.

Two guesses were wrong, and random queries beside PostgreSQL showed both. Keys that are alike are not one key: in `SELECT a, a … GROUP BY ROLLUP (1, 2)` each has its own NULLs.
And a constant is a key only as the very entry that was named. PostgreSQL 15 then does not sort by the second of such keys, so that test sorts in an outer query.

## Percentiles

An earlier draft collected all values in the accumulator, and was bound by the size of one value. Now each group's values go through the sorter, which spills, and the aggregate is told their number first.
It keeps only the rows that it wants. Several percentiles of one column are sorted once each, unless they are asked for in one array.

## Frames

A frame whose start moved was aggregated anew for each row, which is quadratic in a rolling week. PostgreSQL subtracts the rows that leave, which `min` and `max` cannot do.
The stores' summaries had already given those and the exact sums a way to merge states, so a sliding frame is now a queue of two stacks. `EXCLUDE` makes up to three such spans.
Sums of floats, variances and collections are still made anew for each row.

## Materialized views

One is a table that keeps a query. It has a kind of its own in the catalog, so a command that has not been taught about it refuses it.

A plain `REFRESH` takes new ids, as `TRUNCATE` does. That makes it a schema change, and those conflict with each other. So `CONCURRENTLY` is an ordinary write.
It sorts old and new rows together by their bytes, and writes the difference. That needs no index, and spills. Its scan of the old rows is guarded: two refreshes that only insert would otherwise both commit, and leave a mixture.

A checked read of a busy table never commits, so a refresh is exempt as `CREATE TABLE AS` is. The price is that of PostgreSQL 15, where materialized views take no part in serializable checks.

The first draft let the planner compile a plain `REFRESH` too. A trigger's function then filled the view without emptying it. Only `Unit.Populate` can now ask for that.

## Figures

Seconds, once each, for a million entries, with nine nodes on four cores of a busy machine. They include psql's start.

| statement | here | PostgreSQL 15 |
| --- | --- | --- |
| rollup | 0.21 | 0.06 |
| percentile | 0.13 | 0.06 |
| materialized-view | 0.26 | 0.09 |
| velocity-range-frame | 0.16 | 0.07 |

A view of 280,000 rows with one index, of which a quarter had changed, took 12 s to refresh concurrently, and 6 s plainly. The sort is the likely cost; it was not profiled.
