# Counting the statements of all nodes

An operator could see one node's connections, without their queries, and nothing of what statements cost or how large a table is.
An application's connections are spread over a dozen nodes, so one node's list answers no question.

The figures are from ff22a13, a first version, except under "In the clients' loop".

## Who keeps the figures

| option | verdict |
| --- | --- |
| nodes write them to a table | not built. Looking would add commits, and would fail with the cluster, which is when one looks |
| they ride in the pings, as the console's rates do | not built. A ping is a few hundred bytes, ten times a second to every peer. One node's statements can be 2 MB |
| **the node that is asked asks the others** (3fd269fc) | costs nothing until somebody looks, and a round trip to the farthest site then |

On nine nodes under `peak`, `pg_stat_activity` took 229 ms at east: 70 for its snapshot and 150 for west. With a node paused a moment before, it
took 531 ms, since the wait ends when the pings give the node up, and 229 ms again from then on.

Any role may look, so looking must not be a way to harm. All who ask at a node share one survey, and the next waits until the last has cost
no more than 2 MB a second. Answers travel as bulk, behind commits. Questions share the pings' connection, so that a cancel reaches a swamped node.
The first version bounded them for each request, and ten thousand connections could have buried the pings. They are now bounded for each node,
with room that only superusers may use.

We then had 200 connections of a plain role loop over both views, sizes and floods of cancels at one node, beside 3,000 fares a second. The p99 of that
site rose from 80 ms to between 120 and 280 in the seconds that we looked at. All who share a survey wake together, and a row of a system view was counted as
one step of work, though it takes one for each column. Counted so, they give way to fares sooner, and it was between 89 and 165.

A signal could wait for its acknowledgement. Then ending 667 connections would take over a minute. It could also not wait at all, and then a
script's next step would race with it. So signals go out side by side, and the *request* waits for them all: those 667 took 677 ms.

## What is a statement's time?

PostgreSQL counts execution. Here a fare executes for 0.4 ms and waits for 80, so that would hide nearly all that the client feels. And the
statements of one message are run together, perhaps several times, and share one commit.

- Charging each the whole wait counts it several times.
- Charging it to whichever is answered next gives it all to the first.
- **Each gets its own executions, and an equal share of the rest.** The times add up to what clients waited, and `total_wait_time` tells the two apart.

A 40001 mostly arrives at `COMMIT`, which says nothing. So a conflict counts for every statement of its transaction. Percentiles come from a
histogram with eight slots an octave, since histograms of several nodes can be added, and percentiles cannot.

## What it costs

We guessed a quarter of a percent, since a loop over the hooks takes 245 ns and a commit about 100 µs. That was wrong by eight times.
Each of 5,000 connections waits a round trip between its steps, and by then its memory has left the caches.

`tidewater bench --workload peak --nodes-per-site 1 --rate 25000 --cards 200000 --profile DIR`, for 20 to 25 s:

| version | share of the nodes' CPU profiles |
| --- | --- |
| a connection, its query's copy, its calls and two wrappers are five objects | 1.9%, 2.0% |
| they are part of the session, and a prepared statement's text is not copied | 1.5% |
| no wrapper around the transaction, which ran before the session was prefetched | **1.0%, 0.7%** |

We also ran the first version against a build without the hooks, alternately on eight cores of their own: 126, 115 and 111 µs a commit without,
and 124, 124 and 127 with. That is 6% in the means, but the runs without differ by 13%, and in the last two pairs the cores' loops, which have no hook, were 19% dearer
too. The rest of the machine was busy. So the profiles are our figure. They miss what the hooks push out of the caches, and the last version has no such
comparison. Its runs, and the second's, were on shared cores.

## Locks

A gateway knows the rows that its clients have locked, but not those that a call waits to write: it has not run the call. So the home adjudicator describes its queue,
with one line for each client and table, and a bounded search for each waiter's blockers. Advisory and table locks are told by their connections.

## Sizes

Keeping counts would cost every write a read of the old row's size. The first version scaled Pebble's estimates, which are to whole blocks, by one large sample.
Sorted runs know a range's room to the byte. So a store now counts the first 256 rows of each bucket, as of its frontier, and scales that by their share of the bucket's room.

## In the clients' loop

A call that the loop serves is shown when it starts, and counted when it is answered. If it goes back to its session, that counts it instead.
`log_min_duration_statement` used to keep a connection out of the loop altogether. Now only a call that has turned out slow goes back, and the session logs it.

`bench/line --nodes-per-site 1 --rate 20000 --cards 100000 --warmup 8s --duration 12s --profile DIR`, in turn, on four cores of a busy machine:

| | µs a commit | share of the profiles in the hooks |
| --- | --- | --- |
| dbfea3d7, without | 113, 110, 107 | |
| 3fd269fc, with all views, the audit log and the timing of syncs | 107, 117, 114 | 0.9%, 1.2%, 1.0% |

The means differ by 2.4%, which is less than the runs of either do. The profiles say 0.8 to 1.2 µs a commit, with the reads that come on top, and nearly all of it is misses in the processor's cache.
