# One deadline for a statement

## The problem

The contract says that a node which cannot make progress answers within 10 s. With home's links capped under load, a client waited 10.3 to 10.5 s.

A statement had 9 s of *waits*. That left out its own work, and every read of under a second, of which a choked site has many. And the count began again with each
transaction that was run for it: a forwarded read and then the ordinary one, a read that lost its snapshot, a program that was sent again with more values of a sequence.

## The options

| | |
| --- | --- |
| a timer in the statement's context | it would cost every request a timer, and would end long scans, which make progress |
| a clock in the context, shared by all that the statement calls | advisory locks wait by polling, for as long as they like, and would use it up |
| **the statement's arrival, given to each of its transactions** (`bedf401`) | chosen |

All time since the arrival counts. Only once a statement has made progress for 4.5 s is it charged for its waits alone. A `FOR UPDATE` may still queue for its full 10 s, but not on a node that is in trouble.

In the simulator, 3 s of work and then a stall took 12 s, and two transactions 18 s. Both now take 9. In labs with central capped at 1 to 5 Mbit/s, the longest wait was 9.03 s.
But we did not get the old code to pass 10 s there either, so the cause of the 10.3 s is our reading, and not a measurement.

## What it costs

At first, a statement that waited out 6 s of a stall and then had 3.5 s of work failed, in a cluster that was well again. A second reader found that it failed badly:
its commit was submitted with no time left, so its client got 40003 and had to ask what had become of it.

So work now leaves each read or commit 0.4 s at least, and only waits can take that away. The price is that a statement which has waited for over 5 s, and whose steps
then each end within 0.4 s, may pass the 10 s. It is making progress. The slow reads of a choked site still end at the deadline.
[The departures](../docs/interface.md#known-departures) list what can still take longer.
