# The table of errors called a pooler's report of a lost node uncommitted

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestClients` in `test/clients`, and `TestPoolersReportOfALostNodeLeavesARequestInDoubt` in `internal/harness/workload`
- **Found by:** a tester of 0.3.0

**How it showed.** PgBouncer sends 08P01 when its server has gone. The guide said that any error which it did not list had committed nothing. Three such payments had committed.

**Cause.** The table knew only a node's own errors, and three examples and the workload followed it. The examples also set their name before `BEGIN`, which a pooler in transaction mode may send to another connection.

**Fix.** Class 08 counts as a broken connection in the guide, the contract, the examples and the workload. The examples set the name after `BEGIN`. The guide says so, and that pgjdbc splits even a small batch that returns generated keys.

**Cost.** None.
