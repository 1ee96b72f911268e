# One INSERT, or the readers of its changes, stopped every commit for seconds

- **Kind:** security
- **State:** mended
- **Test:** `TestOnlyIndexesTakeACommitBeyondTheUsualLimit` in `internal/txn`; also `TestReadersOfALargeCommitTakeTurns`
- **Found by:** the outside review of 0f3ed47

**How it showed.** With three nodes on three cores, an INSERT of 1.49 million rows stopped all commits for 4.7 s. Sixty readers of
`tidewater.changes` who each wanted one row of it stopped them for 8.6 s.

**Cause.** All commits wait behind a large one, and the limit was fifteen times what is promised. A holder of the log decodes and sends a
commit whole for each reader, on the thread that replicates, and nothing limited how many asked.

**Fix.** A commit may have 400,000 keys. Only the indexes of up to 200,000 rows take it further, which [is still a
delay](indexed-commit-delays-others.md). At each node a role has two reads of the logs under way, and rests after a large answer for as long
as that has cost its holder.

At first that limit was for all, and `pgbench -i -s 10` no longer loaded (`TestClients`). So the superuser `tidewater`, who loads dumps and
rewrites tables, keeps the old one (`TestBulkLoadMayPassTheUsualLimit`), and can still cause this pause.

**Cost.** Another role's statement that writes more gets 54000, also an `ALTER TABLE` that rewrites so large a table. Readers of large commits wait, and
get 53000 after 8 s. The answer of a log's holder has one more field.
