# Locking rows that a statement has yet to find

## The problem

`FOR UPDATE` must wait for its rows and then see them as they are, but which rows it wants depends on the snapshot. `SKIP LOCKED` must learn which rows are free from a node
that is 70 to 110 ms away. At 4d04225 neither did anything, and a queue ran 30 jobs 106 times.

## The options

| | round trips for a job, with 30 workers | |
| --- | --- | --- |
| ask for each row as the scan meets it | up to 30 | and the snapshot cannot move in the middle of a statement |
| send the statement to the adjudicator | 1 | only for what is small enough to be run again there, and SQL would run on the one thread without any conflict |
| copy the set of locked rows to every gateway | 1, if no two workers choose alike | but they all do |
| **run the statement, offer the rows that it wants and some spare ones, and run it again** | 1 | chosen, and the only one built (5908aff) |

The spare rows come from a pass in which every row is said to be locked, so the statement itself goes on to the next, whatever its plan. The adjudicator passes over rows that have
changed since the gateway's snapshot, which are mostly finished jobs. If the statement still wants one, it is offered as firm, or a hot row would be passed over for ever.

With 30 workers that each take 10 ms, 3,338 jobs ran 3,338 times, at 166 a second, and each took two round trips. The price is three runs of the statement for one answer.

## What is unread

The contract makes one exception to serializability, for skipped rows. That was not enough by itself.

- Without an index the query sorts *all* waiting jobs, and so has read those that later workers take. We count as unread every row that met the condition and was not locked. Nobody
  can tell those from skipped rows, since whoever changes one has it locked at some time.
- A scan through an index read its entries in batches, past the last job, to where new ones are added. For `SKIP LOCKED` it now visits them one by one, and only prefetches ahead.
- A row that *comes to match* is still a conflict. Otherwise two transactions that each find no such row, and make one, would both commit. So a worker that finds fewer jobs
  than its `LIMIT` is aborted by a new job. We chose the letter of the contract there, and `REPEATABLE READ` avoids it.

## What we guessed wrong

That only lock requests need wait after a hand-off. A one-message worker takes no lock, and only asks whether its row has one. In a new epoch it asked before the farthest
site had reasserted its locks, and four jobs ran twice in our first test under `spread`.
