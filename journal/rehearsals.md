# The adjudicator's one thread

Rehearsals have since been removed: [one-adjudicator.md](one-adjudicator.md) says why, and what took their place.

## The problem

On twelve 8-core machines at 150,000 a second, the adjudicator's goroutine was 83% busy, at 5.5 µs a commit
(08efd26). Its batches took up to 40 ms, and at dbd821e it topped out near 185,000 a second. Over half of its
time was the SQL of reruns. All figures here are from single 20 to 30 s runs of `peak`, without an audit.

## The options

| option | commit | result |
| --- | --- | --- |
| four adjudicators in one site | 9c665c3 | worse: p99 of 200 to 500 ms at 150,000 a second, and a top of about 155,000. A fare touches four buckets, so nearly every one needs holds, and any node's hiccup stops all |
| a cheaper index of recent writes, and no look-up in tables that were not written | 9c665c3 | about 4.5 µs a commit |
| split a batch into groups that share no key, and decide those side by side | | not built: a mistake in the grouping would be a lost update |
| **rehearse reruns side by side, then decide in order** | 83acdc7 | 59% of reruns came from a rehearsal |

A rehearsal is only a guess. The transaction is still checked in its turn, and the guess is used only if it read
exactly the values that the transaction now has. So the argument for safety did not change.

## What we guessed wrong

That this would bring p99 down at 150,000 a second. At f22b94f it showed no gain: the thread was still 60 to 65%
busy, because decoding, checking and committing are mostly cache misses, and the adjudicator's machine also
spent 1.8 cores on its virtual network. f56ad94 touches a batch's hash slots ahead of need, so that the misses
overlap. [The runs on real machines](runs/machines.md) say where that left it.
