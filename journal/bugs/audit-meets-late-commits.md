# After an overload the audit of `batches` failed, though the data was right

- **Kind:** test
- **State:** mended
- **Test:** `TestApplications` in `internal/harness/workload`
- **Found by:** a review of the change before its release

**How it showed.** Twice, `tidewater bench --workload batches` was overloaded and then failed its audit. The sites differed by one drain, and the index seemed to differ from the table.

**Cause.** A run closes its connections 30 s after the last request was due. What has reached the adjudicator by then can still commit, and each of the audit's reads had a snapshot of its own.
To show that, a trial build audited at once and again 12 s later, listed the late commits from `tidewater.changes`, and ran `tidewater verify`:

| build | overload | in doubt | commits after the audit began | first audit |
| --- | --- | --- | --- | --- |
| of the hour of the second failure | 15,000 a second, the adjudicator on one core | 77 batches, 88 drains | 39 batches and some of 13 drains, until 628 ms | **failed**: all 100 categories of the index, at every site |
| a later one | the same | 909 | none | passed |
| the same | too few connections; four runs | 51 to 74 | none in two runs; 20 until 29 ms; 27 until 171 ms, on links of 600 ms | passed: the first read came later |
| the same | 20,000 and 30,000 a second | 425 and 5,163 | none | passed |

Every second audit passed, with the same record, and all copies agreed. Two milder overloads left nothing in doubt. The sites' difference did not come again: that takes a commit between two sites' reads of one table.
The data of the first two failures is gone. [A later try](audit-failed-once.md) passed too.

**What did not mend it.** A wait of 10 s. A request that got 40003 has no last moment at which it can commit.

**Fix.** The audit exports one snapshot, and every read at every site imports it. A late commit is then in all reads or in none, and the checks already allow either fate. The test audits beside a running load.
Settling each doubt by `tidewater.outcome` would need a name on every request, which costs what `bench` measures.

**Cost.** The audit takes a temporary slot, and so a role with `REPLICATION`. Without that, or if it loses the snapshot, it reads as before and says so.
Its reads at the other sites no longer ask for fresh snapshots. The answers that it checks, and `tidewater check`, test those.
