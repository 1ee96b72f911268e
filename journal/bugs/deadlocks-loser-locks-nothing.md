# Under replay, a `FOR UPDATE` that lost a deadlock returned rows that `SKIP LOCKED` then took

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestDeadlocksLoserIsShownNoRow` in `internal/harness/sim`
- **Found by:** a tester of the core, on real processes

**How it showed.** A worker got two jobs with no error, and its rival rolled back. A third worker was then given the same jobs. The check at
the commit still protected the rows.

**Cause.** A loser that replays, fetches from a cursor or is in its third try is not told of the deadlock. It noted the rows as granted, and
the wait queue knew nothing of them.

**Fix.** It tells the queue that it has them, with no lease. They then count as taken, and keep nobody waiting. At first it did not wait
for that to arrive, so a worker nearer to the adjudicator could still take them just after its answer.

Since [locks last](../lasting-locks.md), every loser gets 40001 at once, and is shown no row.

**Cost.** None.
