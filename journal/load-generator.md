# A load generator that stays out of its own figures, and an audit that fits in 16 MB

## The problem

The verdict on a run rests on 40 ms at the 99th percentile, and at full size the run has 300 million
requests from several machines. The generator must add next to nothing to a wait, and what it keeps for the
audit must be small enough to copy about.

## Sending

At first a goroutine for each connection took requests from its site's queue, as those of storms and loads still do. It drives pgx's codec directly, since
`pgconn` resets a timer on every write. Requests and histograms hold no pointers, and the collector is
held off for the run. No request has a deadline: a watchdog closes the connections of a silent node.

We guessed that system calls would set the cost. At first, spinning threads did. `peak` at 50,000 a second
on 150 connections to a local PostgreSQL 15, commit 56ca2d1, one run of 3 to 5 s each on a shared machine:

| `GOMAXPROCS` | cores used | p99 from due to sent |
| --- | --- | --- |
| 32 | 4.7 | 0.7 ms |
| 8 | 2.9 | 0.6 ms |
| 4 | 2.0 | 0.4 ms |
| 2 | 1.7 | 1.2 ms |

So a run limits its own threads by its rate. With that (d7f5782), 50,000 a second on 19,000 connections, against a
throw-away server that answered after 70 ms, gave p50 70.7 and p99 72.7 to 73.2 ms in each of ten seconds, on about
2.3 cores and 320 MB. The first second's p99 was 99 ms, so a run needs its warm-up.

## One loop for each site

At 100,000 a second the goroutines took 2.7 cores and sent up to 25 ms late. A throw-away epoll loop, with no record, retries or TLS, had taken 8 to 11 µs
a request against their 27. We wanted that without a second copy of the logic. So a request's steps (`take`, `land`, `retryOrFail`) belong to the client, and either a
goroutine or the site's loop takes them. A client that must wait, to connect or after a refusal, leaves the loop for a goroutine and comes back. The loop also follows the schedule.
TLS needed nothing new: `crypto/tls` and pgx's codec both go on after a temporary error.

All figures are of `peak` on two cores, 5 s a run, against a throw-away server on two others that answered after 70 ms. **The host was overloaded,** with a load of 100 to 150 on 32
cores, so only figures that were taken in turn can be compared. Three rounds at 40,000 a second, on 8,060 connections:

| step | µs a request | p50 from due to sent, ms | its p99 |
| --- | --- | --- | --- |
| a goroutine for each connection (0458943e) | 31.0, 31.4, 32.8 | 0.1, 1.2, 0.5 | 14.5, 23.7, 21.6 |
| a loop for each site | 25.8, 28.6, 29.0 | 0.4, 0.4, 0.5 | 0.9, 2.0, 1.4 |
| and one codec for all its connections (ec33ff6e) | 26.9, 27.8, 25.6 | 0.4, 0.4, 0.4 | 2.4, 1.6, 5.0 |
| the throw-away loop | 24.4, 25.8, 24.4 | | |
| `--stock-pgx` | 26.0 (behind), 31.6, 32.9 | 174, 0.2, 0.1 | 399, 21.4, 15.1 |

Single runs, with the goroutines first and the loops second:

| | µs a request | p99 from due to sent, ms |
| --- | --- | --- |
| 2,000 a second | 166; 153 | 1.2; 1.1 |
| 40,000, hedged | 29.8; 27.5 | 32.0; 1.6 |
| 40,000, answered after 1 ms, on 300 connections | 28.8; 22.6 | 0.9; 1.3 |
| 70,000, of which 59,500 and 68,900 were answered | 27.3; 21.0 | 942; 157 |

**The aim of 8 to 11 µs was not shown.** The loop saves a sixth, and sends ten times less late at p99. It is within a tenth of the throw-away loop, which here took over twice
what it took before. Three quarters of its time is the kernel's, and at 40,000 a second about 0.4 cores go to what does not grow with the rate, which we take to be wake-ups. Of six earlier rounds, in which other programs shared the two cores, the goroutines were cheaper in three, by up to a sixth. Each time they had fallen behind, and so worked in batches.

On a 32-core machine of its own, against real nodes at 50,000 a second, 0458943 took 42.7, 44.9 and 44.7 µs a request, and bbef0dc 27.3, 30.8 and 31.6, in turn. The host was busy in all
but the run of 27.3, and only that one was on target. So the loops save about a third there, and 150,000 a second would still need about four cores.

- The shared codec was to save 2.4 µs of cache misses, by the profile. It saved about 1, which is within the noise. It stays since it also saves 8 KiB a connection.
- Naps of 500 µs in place of 250 gave 30.9 µs against 31.7 at 25,000 a second, and doubled the median lateness. The naps cost something: an answer too may lie for one.
- We guessed that cold sockets were the rest. With 300 warm ones it still took 23 µs.
- Taking the idle connection that was used last would leave most connections unused, which is another load for the server. We did not try it.
- The first version gave each connection a new codec as soon as pgconn had opened it. After a write that takes over 15 ms, pgconn has a read of its own pending, which then
  swallowed the greeting's answer: a busy machine made healthy nodes look lost. `SyncConn` mends that.

## Several processes

`bench` and `drill` start the parts of a split run as children. The children say when they have connected, and only then is the start chosen, so no time has to be guessed.
They send their seconds, and for a drill each request's times, every 20 ms. One machine has one clock, so the audit widens their requests by 20 ms and not by 200.
A process is given at most 100,000 requests a second. That is worked out from the throw-away loop's cost, and what splitting gains by itself was not measured.

## When to leave a node

A plain time-out cannot tell a hung node from a fail-over, in which every node is silent for seconds. Leaving
all of them would put every request in doubt, and hide the pause that the run is there to measure. So
silence counts against a node only while others answer.

## Auditing

The rules allow sums and hashes for each span of cards. They could be taken in SQL, which sends little, or
in the client, from all the rows. We chose the client, without timing the other: the database then does not
mark its own work, and every card is checked exactly, with its incoming transfers. It costs a full read of
each site, and 8 bytes of memory for each card at each site.

For the sampled cards a record keeps only each request's number and times, since its entry has the rest and
the hash vouches for the entry. One of four parts of a simulated 30-minute run at full size took 4.0 MB.

The audit's first catch was real: `storm` on PostgreSQL at its default level, 30 clients on one card, lost
5,287,121 cents in a second.
