# Calls from the gateway, and a loop for the clients

## The problem

At `fe842b5` a fare woke its connection's goroutine three times: for its request, for its rows and for its answer. In between it made a first attempt,
which nearly always lost on the gate's account, and sent all that it had read. A profile put about 80 of 213 µs there, on cold caches. The kernel's
share, one read and one write of a socket, was about 8 in a small program.

## What we built

- **Placement is learnt for each template**, [at each gateway](../internal/txn/placement.go). Sixteen more conflicts than successes make it a call. One transaction in 200 ms
  is still attempted, and those bring it back within about five seconds. A template stays at the gateway if it scans, is heavy, or needs its connection more than once in 32 times.
- **A call is a request** to the gateway's core, with the same numbers, deadlines, locks and carrying over. So R6 needed no new rule.
- **The loop learns from the session.** The bytes of a request that was one call, and of its replies, become [a pattern](../internal/server/pgwire/pattern.go). The loop
  compares bytes, and knows no driver. So it serves pipelines, `BEGIN` … `COMMIT`, unnamed statements and `Describe` with no code for any of them.
- **It does only the plain case.** For an error, a notice, a refusal or a verdict, the session reads the request's own bytes and [resumes the call](../internal/txn/batch.go).
- **TLS needs nothing of its own.** A lent socket never waits, and `crypto/tls` takes "no input" as it takes a timeout.

## What each step gains

`bench/line --rate 40000 --cards 300000 --warmup 3s --duration 5s`, on one quiet machine of 32 cores, three times in turn, each with its audit. The switches are in `8f2c8b1`,
on the branch `trials/clients-loop`. The runs are short and follow the load at once, so compare them only with each other. Waits are east's, in ms above the floor.

| | µs a commit | p50 | p99 |
| --- | --- | --- | --- |
| `fe842b5` | 309, 257, 270 | 19, 16, 17 | 34, 25, 27 |
| `8f2c8b1`, with every attempt at the gateway | 304, 295, 263 | 20, 20, 18 | 30, 31, 27 |
| with calls, and no loop | 248, 223, 221 | 18, 17, 16 | 26, 28, 24 |
| **with calls and the loop** | 219, 212, 212 | 14, 14, 14 | 22, 22, 21 |
| the same with `--secure` | 215, 215, 222 | 14, 14, 15 | 24, 25, 25 |
| the same with no pacer | 233, 222, 214 | 14, 14, 13 | 23, 20, 20 |
| every request a call, reads too | 179, 162, 167 | 15, 13, 14 | 21, 21, 20 |

So calls gain 40 to 70 µs, and the loop 10 to 30 more, and 2 to 4 ms. **We aimed at 10 µs for a fare in the loop, and missed that.**

Three more such runs of 6 s, with `--profile`, took 261, 218 and 216 µs at `547c05c`. In the last two, a commit cost:

| | µs |
| --- | --- |
| the clients' loop | 34 |
| of that: writing the socket, reading it, and the gateway's turn with its sending | 10, 9 and 4 |
| sessions, for the requests that are no calls | 23 |
| the reactor, with the cores' turns that it takes | 66 |
| Go's scheduler | 22 |
| not seen by the profiler | 34 |

The two system calls alone are over twice what we had reckoned. On a busy machine, the loop's own code had no hot spot: it was mostly first touches of a connection's memory.

## The memory of a call

A connection is idle for a round trip between its request and its answer, so all of its memory has left the cache both times. These are µs of the stage `loop` in `bench/stages`, with [groups](cost-of-a-fare.md) on both sides.

| change | where | before | after |
| --- | --- | --- | --- |
| each step asks for only its own memory, which a session has in one piece, and does not wait for it; a group shares its clocks | 11,000 a second, side by side on four busy cores | 10.1, 10.7 | 7.6, 8.6 |
| the same change | 150,000 a second on a quiet machine of 32 cores, in turn | 6.7, 6.7, 6.6 | 5.3, 6.1, 5.6 |
| *dropped:* asking for the keys inside `crypto/tls`, which reflection can find | side by side, with `--secure` | 13.8, 13.1 | 13.3, 13.3 |

**The prefetches had waited for their own memory.** To take a field's address, Go tests the struct's pointer by reading through it. Those reads were the hottest instructions of the loop. `prefetch.Unread` compares the pointer first.
To ask for memory took 2.6 µs a commit, about 1.5 with fewer lines, and about 1 without those reads. In a small program a line cost 10 to 15 ns, and a page 30 to 90.

**The aim of 3 µs is missed:** on the quiet machine the loop takes 5.6, the core 1.1 and sessions 1.8. What is left is flat: but for the prefetches no function has over 0.4 µs, and a round brings a loop only about 15 calls, for which its code is cold too. To halve it, a call would have to pass neither session,
and need a second version of all that follows a request to its fate.

**Clients' sockets are not cheaper.** Each request has one read and one write, and 5 µs of the read are a bare ACK. The stage `client_read` varies between 5 and 11 µs with the same code, and is lowest in runs that are behind.
We think that the kernel then sends that ACK by a timer, or as the request arrives, which on loopback is in the generator's time. So a low figure there is no gain.

Loops could share one message a round. A round costs its sender 26 µs, so by arithmetic that would save under 2 µs a commit at peak, and add up to 2 ms of waiting. It was not built.

## What lost, or was left

- **Deleting the pacer.** With every attempt at the gateway, a commit then takes 411, 421 and 405 µs, against 304, 295 and 263. `caps` at 8,000 a second, which is
  interactive, takes 999, 1,041 and 982, against 938, 991 and 937. Loads that do not conflict still need it, so it stays, with the patient sockets.
- **Making everything a call** is the last row. Inspections, transfers and balance reads are a sixth of `peak`'s requests, and seldom conflict, so they stay at the gateway.
  There they cost 45 µs of every commit. But that row moves them to the one thread that does not grow with the cluster, and its reads were a
  sketch: one whose fate was in doubt got 40003.
- **Running the session's own methods in the loop**, and suspending it in the middle of a commit, would cover more. We did not build it: any of them may come to wait, and one that
  did would stop every client of the node.

## Wrong guesses

- That the pacer was there for fares, and would go with them.
- That what is left at the gateway would cost in proportion to its share. Moving the last sixth gained nearly as much as the first five. Our guess is that its rounds, and its trips to the stores, now serve few requests each.
