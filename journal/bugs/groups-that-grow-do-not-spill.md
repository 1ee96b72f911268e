# Groups that grow did not spill, and unread groups kept their memory and files

- **Kind:** promise
- **State:** mended
- **Test:** `TestGroupsThatGrowSpillAndGiveAllBack` in `internal/sql/exec`
- **Found by:** a tester of reports

**How it showed.** The medians of 24 million integers in 100 groups got 54000. So did `EXISTS (… GROUP BY … HAVING count(DISTINCT …) > 0)` for many outer rows.
A percentile under a `LIMIT` left its scratch file in the node's count, until the node refused every large sort with 53000.

**Cause.** Only the rows of new groups were set aside, and what `DISTINCT`, `ORDER BY` and percentiles kept did not count towards the allowance. Only reading a group's result gave its memory back.

**Fix.** All that the accumulators take counts. Once the allowance is used up, the rows of groups that can grow are set aside too, and each group is then finished in turn. One function gives back every group, read or not.

**Cost.** Such groupings go to disk sooner, and the rows of one very large percentile are written twice.
