# How much one adjudicator can decide

## The problem

Twelve machines topped out near 240,000 commits a second, with the adjudicator's core never idle. Nine commits in
ten were reruns, since every fare account is hot, and a rerun was over half of a commit's cost.

`go test ./internal/server/node -run - -bench AdjudicatorsMachine` records what 24 real gateways send for 1.5 s of `peak` at
400,000 a second, and plays it to one adjudicator and its log. Figures are for one commit, and from that benchmark unless it says
otherwise. Its machine was shared and busy, so only runs in turn can be compared.

| three runs of each, in turn | before (136bdfa) | after (c2dc5ec) |
| --- | --- | --- |
| µs of the adjudicator's core | 4.2, 5.8, 7.0 | 1.8, 2.3, 2.4 |
| µs of CPU, with its helpers | 6.1, 8.9, 10.0 | 1.8, 2.3, 2.4 |
| µs of the core, with a `CHECK` on the hot rows | not run; all were reruns anyway | 4.4, 5.0, 5.0 |

The aim was 1.5 µs, and it was missed. What is left is spread thin: decoding, checking and remembering take about
a quarter each, and mostly wait for memory. [The runs on real machines](runs/machines.md) say what the cluster now holds.

## The options

| option | commit | result |
| --- | --- | --- |
| [rehearse](rehearsals.md) reruns on four threads | 83acdc7, removed in 9391bf2 | 3.9 µs became 3.7 on a quiet machine, and 4.7 to 6.3 on a busy one. With helpers that spun and never slept, 3.6 to 4.2 |
| **amend additions, and run no SQL** | 7d209b1 | 3.9 µs became 2.2. Reruns fell from 89% of commits to 7%, and to 4% with 60 million cards |
| **take a wave's cache misses together**, for records as well as slots | c6a311e | 2.0 µs became 1.8 |
| **compress batches** with S2, on the link's goroutine | d4e8b43 | a request fell from 283 bytes to 113, and a logged commit from 88 to 51. The adjudicator's machine pays about 0.25 µs for each request in, and as much for each follower. zstd gave 79 and 37 bytes, for three to five times the time |
| **fill all of a site's feeds in one pass** | d2ee35d | no change here, at 0.4 to 0.6 µs for 4 or 8 nodes. But on real machines, keeping entries decoded had been two thirds of the feeds' time |
| smaller generations of memory, huge pages, profile-guided compilation, a thread of its own, a cache of tables | not kept | none gained 3% |

## Amendments

`UPDATE accounts SET balance = balance + $1 WHERE id = $2` learns nothing of its row but that it exists. If only such rows
have changed, a rerun would take the same path, give the same answer, and write the same everywhere else. So the adjudicator computes
what it would write to those rows from three values that it has anyway: what the attempt read, what it wrote, and what is there now.
The conflict still aborts the attempt, and the amendment counts as the next. It is a rerun with the work left out.

Two parts must agree. The planner vouches for the statement (`sql/plan/amend.go`), and the attempt for the transaction,
which must use the row in no other way (`txn/attempt.go`). Anything unusual, such as a NULL, an overflow or a deleted row, gets a
real rerun. Tests compare amended with rerun values, for single statements and for whole logs. With either of the attempt's two
conditions taken out, or the adjudicator's, the simulator failed within 400 seeds.

It covers integers. Rows with a `CHECK` or an index on the column, a guard such as `AND balance >= $1`, `RETURNING`, and
`numeric` are still rerun, so **such traffic gained nothing**, and tops out about where it did. A recipe could carry bounds for the first and third.

## Why two adjudicators do less than one

We played the same kind of traffic to several, with half a millisecond between them. These are µs of *each* core for a commit of the
cluster, in two runs at d2ee35d, from a variant of the benchmark that we did not keep.

| adjudicators | 1 | 2 | 4 |
| --- | --- | --- | --- |
| µs | 2.1, 2.2 | 3.9, 4.5 | 2.5, 3.3 |

A fare touches about four buckets, so with two owners most need a hold. Such a commit is encoded and decoded three more times, enters a table of claims,
is remembered by both owners, and waits for the grant while it falls out of the cache. That is three to four times the work, shared by two. When the
owner of the card decided, and not the owner of the hot account, it was 9 to 12 µs, since queues formed on the accounts and are searched from the start.
We did not try to mend this. Even holds at half the price would only bring two level with one.

## What a million a second would take

It leaves a microsecond for a commit. None of this has been tried.

- **The adjudicator** must split its work without holds. Threads of one process could each remember a share of the keys, and check a
  batch side by side against all earlier batches. One thread would then order the batch within itself, and see only the keys that
  changed. Rehearsals show the trap: a transaction that moves between processors costs about as much as deciding it.
- **The log** would take half a core for its feeds, and 50 MB a second to each site. A site of twenty nodes would want a second level of feeding.
- **Everything else** is 130 to 200 cores kept busy, at the 130 to 200 µs that a commit has cost on real machines.

## Wrong guesses

- That rehearsals failed for want of threads that were awake. 98% of them were right, and still they gained nothing.
- That the feeds decoded each entry once for each subscriber. They did it once, and what cost was the memory to keep it in.
- That the tunnels of our machines cost by the byte. They cost mostly by the packet, so there compression is worth less than we had hoped.
  We keep it for the links between sites, which are paid for by the byte. It did not get a run of its own on real machines.
