# Dating a snapshot without the time

## The problem

A read under `max_staleness` must know how old its node's snapshot is. We took that from [the cluster's time](timestamps.md), and `tidewater check` caught one read that was 6.5 s old,
once in half an hour (072a07d). Once timestamps are ahead of the clocks, a node that restarts takes up the cluster's time from its own frontier. Its snapshot then looks new, whatever it has missed.

## The options

| option | |
| --- | --- |
| refuse stale reads while a node is *catching up* | what we had. But a node that is *cut off* may serve them, and for a sixth of a second of its start one counted as cut off |
| serve none until the node has caught up once since its start | built. Once the simulator judged staleness by true time, 4 of 8,000 seeds still failed (babcfe7), and 10 of 568 with this taken out again. The worst read was 2.7 s old under a bound of 1 s |
| go by the wall clock | timestamps may be ahead of it for good |
| **ask, and time the answer** (3f3e189) | 30,000 seeds were clean (d62e344) |

## The choice

A gateway puts the question of a fresh read every 100 ms, and notes
its monotonic clock. When the frontier has reached the answer, it has all that was known anywhere at that moment. Such a date errs on the old side by up to
a round trip and 100 ms, so it may pass the bound by 70 of the promise's 80 ms, and the test by the cluster's time stays beside it.

It costs an idle node 30 questions and 30 answers a second. In the simulator, on the default links, a bound of 200 ms is always met locally at every
site and one of 175 ms is not, both before and after. But a site whose links are slow now needs a bound above their round trip, where one way was enough.

## What we guessed wrong

That the restart was the cause, and not a case. In seed 6669 no wall clock was ever wrong: all that came to one node was 1.4 s late.
A round trip cannot tell which way is slow, so the others' time seemed to be behind, the node slewed back to it, and its snapshot looked younger than it was.
