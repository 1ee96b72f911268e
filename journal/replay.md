# Replaying interactive transactions

## The problem

pgbench's own script sends five statements one at a time, and adds to one of two branches. A hot row takes about 12 such transactions a second, since
each must see a durable snapshot. But the client never looks at the branch. Had it sent one message, the adjudicator would have made the addition again.

## The options

| | against it |
| --- | --- |
| replay at the gateway, after the conflict | each replay needs the row to itself for a round trip: still 12 a second |
| at `COMMIT`, leave the open transaction aside and send its statements as a one-message transaction, as a query with `COPY` did until ef27d68 | every commit runs twice, conflict or not, and it is a stranger to its own `FOR UPDATE` reservations, and waits for them |
| **commit as usual, with the statements attached as a program** | a request may now have both a start and a program |

We built the third (ef27d68), and the query with `COPY` now uses it. The adjudicator needed one changed line: an attempt that is made again takes a new start.
The first remains as the fallback for what is too large, or needs its session. With 450 clients pgbench made 2,240 a second on four cores, and 23,819 of its 24,088 commits
were amended, with no SQL run at all. [The benchmarks](runs/tpc.md) have more.

A replay that differs ends as a rerun that needs its gateway does. The gateway cannot tell the two apart, and so tries once more itself before it says 40001. That
is a wasted execution, at a snapshot for which the retry would have waited anyway.

## What "the same" means

Each statement carries half a SHA-256 of the records that its client was given. Other clients choose the values that go into it, so we did not trust a fast hash.
One hash of everything, as before, could not say these:

- **An error** that the client went back to a savepoint from must come again, and the replay must go on after it.
- **A portal or a cursor** counts only as far as it was fetched. So records are hashed as they leave for the client, and not as they are made.
- **Random numbers** are seeded for each statement. With one stream, a statement that drew one more would change every later key.
- **A row without a key** gets the time at which its statement first ran, so that a scan shows such rows in the same order.

## What we guessed wrong

- **An amendment is always a valid replay.** Under `REPEATABLE READ` the plain reads are not checked, and so need not hold at the new start. There they are
  only brought along, and nothing is amended. The simulator finds the mistake in 6 of 3,000 seeds, and a script at once.
- **A request that is too old can start over**, as a one-message transaction's does. It has not conflicted, and would lose its start, or get 40001 for
  a `clock_timestamp()`, only for having taken 8 s. It is checked against the stores first.
- **A later `FOR UPDATE` that cannot move the snapshot should fail at once.** With replays the transaction may still commit, so it runs on (105458f).
