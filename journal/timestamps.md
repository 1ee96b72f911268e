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

Two questions that follow have entries of their own: [what a node believes when it starts](clocks-at-boot.md), and [how old a snapshot is](snapshot-age.md).
