# Timestamps under bounded skew

## The problem

Clocks are up to 40 ms wrong, may step by a day, and no promise may depend on them. Yet timestamps must be
close to real time, and the frontier is the least closed timestamp over all logs, so an adjudicator whose
clock is 80 ms behind would add 80 ms to every commit. We knew this from arithmetic, before any code.

## How others do it

- **Spanner** waits out its clocks' uncertainty before it acknowledges. With our bound that is 80 ms a
  commit, as much as the floor, and it is wrong if the bound is broken.
- **Aurora DSQL** takes start times from precise clocks, and its adjudicators rely on that for freshness.
- **CockroachDB** uses hybrid logical clocks, and stops a node that is too far from its peers. Its documents
  say that skew beyond the bound can give stale reads.
- **FoundationDB** has no clocks in its order: one process hands out versions.

Our order is nearest to FoundationDB's. Closed timestamps give real-time order by themselves, so clocks only
have to agree well enough not to cost time.

## The options

| option | why not, or why |
| --- | --- |
| each adjudicator's own wall clock, with the hybrid rule | a step of a day enters a timestamp and can never be taken back |
| follow the fastest healthy clock, as first designed | each estimate of "fastest" errs a little, and the maximum keeps the errors, so time ratchets ahead; "healthy" is judged only after up to 2 s |
| **the monotonic clock, slewed toward the median of all wall clocks** | every node works out the same median, and a third of the clocks cannot move it out of bounds |

Only the last was built (`clock/steady.go`, `control/clocks.go`, fc86177). The others fell to argument, not
to measurement. With sites' clocks at +30, −35 and −5 ms, the first statements from east took 72 to 79 ms
against a floor of 70.

A peer's offset is estimated between *monotonic* clocks, from the fastest of two seconds' round trips. Its
wall clock is read off against its own monotonic clock in every ping. So a step shows at the next ping,
although the estimate rests on many.

**Fencing.** A node fences itself when it is over 85 ms from more than a third of all clocks, with a witness
in each other site, for 500 ms. With at most a third wrong, a healthy clock can disagree only with those.

## What we guessed wrong

- That a large error should always be slewed away at 500 ppm. That is right when most wall clocks have
  jumped, but the simulator found nodes whose own steady clock had been set wrong at boot, from a ping that had
  sat out a cut. They would have needed hours to rejoin (834df24, 9ff6f85).
- Without the 500 ms, stepping all clocks together would fence every node for a moment, since each compares
  its new time with the others' last pings.

## When every clock is wrong at boot

A running cluster ignores a jump, but one that starts afresh has nothing else to go by. With all clocks a day ahead, names
that were 20 s old expired, and `tidewater.outcome` said `false` of an acknowledged commit. A black-box test found that (21354f8).

We could have had each store keep its own account of running time. That needs a new record on disk, and a rebuilt store has none.
Instead, an epoch that begins over a minute after its predecessor's cut says so (`Epoch.Resumed`), and the ages of names and
history count from then. The price is that after a real outage they are kept for up to twice as long. Timestamps stay ahead,
since they cannot go back. That was not enough for names, which [now do go by running time](forgetting.md).

Two nodes of nine could do the same, if they started 2 s before the rest and agreed on a wrong time. Clocks that agree are now believed so soon only
if they are more than a third of all. Otherwise a node waits 10 s for more, and no longer, since so few nodes may be all that there are.

## When one clock is wrong at boot

We guessed that fencing within a second was soon enough at a start, too. A node with no role serves after a tenth of a second, so one whose clock had been wrong since before it started
committed for 0.8 s, and `tidewater check` failed. A node that starts now waits up to 1.5 s while any other site's clock disagrees with its own (0d1720f).

That took no news for good news. Two checks of half an hour passed, and in the third (64c85ad) a node heard west through a neighbour 103 ms after its start, before it had
compared any clock, and committed for 0.87 s. It now needs 200 ms in which other sites' clocks are known and agree, which each restart pays for.

## A stale read that was too stale

Once timestamps are ahead of the clocks, a node that restarts takes up the cluster's time from its own frontier. Its snapshot then looks new, whatever it has
missed. We guarded against that by refusing stale reads while a node is *catching up*, but a node that is *cut off* may serve them, and for a sixth of a second
of its start one counted as cut off. `tidewater check` caught one read that was 6.5 s old, once in half an hour (072a07d). A node now serves none until it has caught
up once since its start.

## Dating a snapshot without the time

That fix mended a case and not the cause. Once the simulator judged staleness by true time, 4 of 8,000 seeds failed (babcfe7), and 10 of 568 with
that fix taken out again. The worst read was 2.7 s old under a bound of 1 s. In seed 6669 no wall clock was ever wrong: all that came to one node was 1.4 s late.
A round trip cannot tell which way is slow, so the others' time seemed to be behind, the node slewed back to it, and its snapshot looked younger than it was.

The wall clock is no way out, since timestamps may be ahead of it for good. So a gateway now puts the question of a fresh read every 100 ms, and notes
its monotonic clock. When the frontier has reached the answer, it has all that was known anywhere at that moment (3f3e189). Such a date errs on the old side by up to
a round trip and 100 ms, so it may pass the bound by 70 of the promise's 80 ms, and the test by the cluster's time stays beside it. 30,000 seeds were then clean (d62e344).

It costs an idle node 30 questions and 30 answers a second. In the simulator, on the default links, a bound of 200 ms is always met locally at every
site and one of 175 ms is not, both before and after. But a site whose links are slow now needs a bound above their round trip, where one way was enough.
