# Where the documents disagreed, and which promises had shrunk

A reading of 0.1.0's documents found 34 places where two of them disagreed, and 23 promises that were narrower than at 099e3b7.

The rule for each: if a promise had shrunk because a run failed, the promise stands and the system is wrong. It is then mended, or is a known issue.
If it was the price of a fix, or a text was out of date, the true rule is said once and linked. The contract now says that a known issue narrows nothing.
The other choice, to copy every exception into the contract, would have made each open bug a feature.

A second reading checked these verdicts. **Weakened** marks where that rule was not kept: the promise gave way, and the system is as it was.

## The contradictions

| about | verdict |
| --- | --- |
| peak load against the 17 machines | stands: the README says that peak is not held |
| a slow retry "wins too", against large and slow readers | large readers can now win. One of over 4 s cannot, and is a known issue. The contract had come to allow its 54000, and no longer does |
| `SKIP LOCKED` as the one exception, against copies | mended: a copy's reads are checked unless that cannot matter |
| data is lost only with a second site's disks, against disks put back | the ignored signs are mended. The rest is a limit, to which the promise now links |
| 57P01 commits nothing, against procedures | mended: they get 40003 |
| a read sees only acknowledged commits | no design can; the README says so |
| at most one of two writers commits | the loser's attempt aborts; the README says so |
| no request fails in a rolling restart, against upgrades at peak | **weakened**: the runbook now claims it for a third of peak, and warns. It is a known issue |
| `site` returns once it has taken effect | mended: it waits for the move |
| pauses of 2 and 3 s, against peak and `spread` | the promise stands, and both are known issues, each with a test. The runbook has its "about a second" back: the drill measures 0.7 |
| an answer within 10 s, against several locks and handlers | mended: a request has one deadline. Borrowed rows and large commits can still overrun it, and are known issues |
| the clock's order, against overlapping calls | mended; see [the bug](bugs/start-of-a-call-can-follow-its-clock.md) |
| a lock excludes, against fail-overs and `TRUNCATE` | **weakened**: the contract now says that the holder gets 40001. That is safe, but in PostgreSQL `TRUNCATE` waits |
| two sites are enough, against full disks | the contract links to the one account of it; [no design has neither wait](bugs/two-sites-wait-for-the-third.md) |
| one message gets no 40001, against `COPY` | the promise stands, and this is [a known issue](bugs/copy-query-gets-40001.md) |
| a line of a minute, against 53 s | mended, but for a rare form that [outlasts only 40 s](bugs/retry-that-commits-at-once-needs-a-sixth-try.md) |
| 53000 within 2 s, against longer waits | **weakened**: the promise now excepts a fault's backlog and a client's own limits |
| 60 s to recover, against refilling a node | **weakened**: the promise now excepts it. No link forces that, since the node could serve from other copies meanwhile. The delay that grew with the cluster's age is mended |
| 53100 or 53000 for a full disk | the alert's text was wrong, and is corrected |
| no transaction stops commits, against large ones under `spread` | the promise stands; see [the bug](bugs/some-large-commits-cross-whole.md) |
| 256 MiB of writes that are sent ahead | out of date, and removed |
| the feed and `TRUNCATE` | said once, in the page on SQL |
| what a reader of the feed must follow itself | mended: the feed shows schema changes |
| no option is ignored, against `streaming` and `messages` | both only permit something, which never arises. The page says that |
| whether `store.damaged` is replaced | two cases: a store that was rebuilt whole is, and one that could not be opened is not |
| 57P01, 53300 and 72000 | now in the contract |
| whether an index on partitions makes writers wait | as on a plain table; linked |
| `tableoid` | out of date, and corrected |
| "any function or pipeline" is run again | the README now links to the limits |
| the runbook and the alerts | each alert has its step |
| the audit's help | out of date, and corrected |
| each or most open bugs have a test | the README has two lists, and says which have none |
| 100,000 rows or 10 million | out of date, and corrected |
| "do not change" the contract | **weakened**: it had been changed, and now allows that with an upgrade step |

## The narrowed promises

| what had changed | why | verdict |
| --- | --- | --- |
| twelve machines hold peak | a failed run | **not restored**: that is speed. The README says so |
| a reader of over 10,000 rows never wins | price of a fix | restored where it is quick; a slow one is a known issue |
| copies' reads are unchecked | a decision | restored |
| a `DO` or `CALL` keeps earlier commits | a new feature, as in PostgreSQL | stands; errors that invite a repeat are now 40003 |
| seven bugs became limits | argument | all are [known issues](../README.md#known-issues) again, and each file has a second reading. Two are open again, and parts of two more fell |
| a lock lasts as long as its transaction | price of exclusion | stands |
| a large schema change, or an `UPDATE` beside a build, can fail | price of a fix, and a failed run | **not restored** |
| an emptied node has no bound | a failed run | **not restored**: the cause of that run is mended, but a copy still takes what its size takes |
| a `DELETE` of narrow rows can be refused | price of a fix: it takes more room than it frees | stands |
| the reserve grows with the store | price of a fix | stands |
| recovery admits while the backlog shrinks | price of a fix | stands |
| `nextval` can cross a link | price of its order | stands |
| a rollback undoes no `setval` | as in PostgreSQL | stands |
| the feed hides `DROP COLUMN` | price of a feature | restored, for readers that ask for schema changes |
| large commits cross whole under `spread` | price of a feature | **not restored**; a known issue |
| repair after ten minutes | a second copy serves meanwhile | stands |
| two forms of retry need a sixth try | a failed run | the promise is restored; see [the bug](bugs/retry-that-commits-at-once-needs-a-sixth-try.md) |
| 2 s for a client that must move | a failed drill | **not restored**: an aim of speed |
| large queries are planned by samples | a feature | stands |
| a commit waits 2 ms more under load | price of batching | stands |
| built-in functions come first | as in PostgreSQL | stands, with an upgrade step |
| `go test` on two cores | its labs need more | stands |
| most open bugs have a test | | **not restored**: [some have none](open-without-a-test.md) |
