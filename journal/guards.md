# Guards for the commit path

## The problem

A node takes its fast ways only under load, and the checks have little load. Reading 54cd292a showed two more holes.
No default seed ran typed programs: `seed%4 == 3` chose both SQL and closures. And the simulator's model had all of SQL's shortcuts on, so it shared their bugs.

## One list of shortcuts

`base/shortcut` names each, and gives it a mode: usual, off, forced or random. The switches hang on the node's board, which every core has already.
In production the pointer is nil, so a question costs one comparison.

| option | why not |
| --- | --- |
| a field for each in its own core's configuration, as `Gateway.Placement` and `Threads.Always` were | a new shortcut needs a line in the simulator, the lab and the flags, and gets none |
| a setting in the cluster file | operators would find it, and it would have to be supported |
| a package variable | the simulator runs many nodes and seeds in one process |

The first 4,000 seeds with drawn shortcuts, typed programs and a plain model were all clean.

## Reaching the ways

Counting showed how little the loop was tested. In 1,000 seeds of SQL, 1,878 requests took a shortcut, each in a batch of its own.
A connection drew from twenty statements and often changed a setting, so it hardly ever repeated itself.

| 150 default seeds | writes in the loop | reads in the loop | batches of several clients |
| --- | --- | --- | --- |
| one batch for each process, and clients that repeat a few statements in two seeds of five | 549 | 2 | 13 |
| also 15 clients that pause for 20 ms, and a read by key in each application | 523 | 207 | 75 |
| the 40 seeds of SQL that `TestSeeds` now adds | 1,419 | 574 | 91 |

About one seed in 2,000 fails, in three ways. None gives a wrong answer, and none is mended.

| seeds | what happens |
| --- | --- |
| 126431 at a1cb5255; 20575 with `--sql`, just before 20673ce6 | A store with many scattered outvoted rows is rebuilt twice, in 14.5 s each time, and so misses the 30 s for recovery. A rebuild asks another site for one outvoted range of a bucket at a time. The busier seeds have more such rows |
| 111079 with `--sql` at 729e1874; probably also 135019 at 0a94fd69 | Memory is still reserved after the 30 s. That is no leak, but an audit whose snapshot is older than its site's rebuilt store, and which gets each row from another site |
| 123164 and 123296 with `--sql` at 9eed954c; 131248 at 0a94fd69 | Under `spread` with no fault, a payment on a few hot wallets waits for 9 s, and gets 57P03. Of 240 seeds drawn for just that, 4 fail at 54cd292a and 4 at 0a94fd69. In 170531 at f7bee1eb such a payment commits after 14.9 s, while one table after another is gathered |

## Spot checks

`verify` compares copies, and a stale row that has been written on is the same in all. So a gateway runs a sample of its commits again (`txn/spotcheck.go`).

| choice | why |
| --- | --- |
| at the gateway, not the adjudicator | that is the one thread which does not scale, and its memory is what is in doubt |
| as a rerun whose source is the stores | a rerun cannot lock, notify or draw outside its result, so a check cannot change anything |
| the rows are read back from the stores at the commit's timestamp | a gateway gets its commits without their writes. This needs no new message, and checks the stores too |
| the usual plans, run by closures in a second engine | with all of SQL's shortcuts off a plan may meet rows in another order, and `LIMIT 1` would raise a false alarm |
| the existing message `Outvoted` drops the tables | it works in every format |

**Cost.** On a lab of six nodes at 700 commits a second, all checked, profiles gave the checker 2.94 s for 15,066 checks. That is 195 µs each with cold caches, or 0.2 µs a commit at one in 1,000.
The other nodes' share of its reads is not in that figure. The order of an entry took 0.13 µs a commit on a busy machine, until each commit came to be checked as it is logged.

**What went wrong.**
- The first version left out every transaction that used a sequence. With the bug of 0.1.0 planted (`fetched-row-outlives-a-cut-unasserted`), the lab lost writes and no spot check said so: its payments have a serial id.
  A call draws from a counter that is a row, so it repeats exactly. With those let in, the same run had 7 failed spot checks, and none without the bug.
- Letting them in first raised 36 false alarms on a lab, and 5 in 240 seeds. A failed transaction writes its counter, and its commit still says that it wrote nothing. Only users' rows are compared now.
- `random()` stays out, though a program carries its seed. Nothing promises that a fast way draws as often as the closures do.

After that, 1,225 seeds of SQL made 71,129 spot checks with no alarm, and left out 20,047.

## Planted bugs

Ten are new (`test/planted/commitpath.go`). The two in `pgwire` broke a promise on a lab with all shortcuts forced. The other eight each failed one of the first 35 default seeds; for four that was seed 35.
Six older ones of the threads, and two of the loop, failed one of the first 160.

## Not built

A checksum in each write of the value that it replaces. It would check every write whose row an heir has, where spot checks see one commit in 1,000. It needs a new layout of a write, and has not been measured.

## CI

`.ci/postgres` ran every test of its packages, and so all of `test/e2e` a second time, beside the first. `tests()` ran every short test twice. Both now run each test once.
No more runs side by side than before: an earlier try at that made the one disk so slow that `TestRunbook` failed.
