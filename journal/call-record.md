# What a call touches at its gateway

## The problem

Beside its socket, a call cost its gateway 7 to 14 µs. It passes a connection, a SQL session, a `txn` session, the monitor, admission and the core's request, once as it comes and once 80 ms later.
A node has thousands of connections, so all of that has left the processor's cache each time.

The loop asked for that memory ahead of need, but for all of it: 800 bytes of connection, 3,696 of SQL session, up to four routes of 104, and a request of 600, which it also cleared. That is about a hundred lines, twice.

## The options

| option | |
| --- | --- |
| a record of 128 bytes in the loop, which passes no session | A trial saved 5.6 µs at 45,000 a second. It had no admission, deadline, cancel, statistics or fail-over. With those it needs a second way to submit a request, or to be turned into a request at each verdict and epoch. Not built |
| **one way, with each layer's part in one piece** | chosen |

| layer | its piece |
| --- | --- |
| the connection | `served`. Its routes are pointers, which connections share |
| the SQL session | `lent`, the start of the monitor's `Connection`, and four single lines |
| the `txn` session | `calling` |
| the core | `record`, by which it follows any request. A call sets only that, and the rest of the request is cleared once, when its session begins to make calls |

That is about 35 lines. The core also asks for a round's records together, as their commits come.

## Its own gain

Profiles of nine nodes on five cores of a busy machine, at 20,000 a second, twice each in turn. They are in µs a commit, and a busy machine's cache misses are dear.

| | before | after |
| --- | --- | --- |
| asking for memory | 2.9, 2.3 | 1.9, 1.8 |
| `StartCall` and `FinishCall` | 4.3, 4.5 | 3.2, 3.4 |
| the core's `submitStarted` and `advance` | 1.5, 1.0 | 1.8, 1.8 |
| those together | 8.7, 7.8 | 6.9, 7.0 |
| for scale, writes to clients' sockets | 18.7, 16.9 | 17.9, 18.1 |

So it gains about 1.3 µs, where the trial gained 5.6. The two builds also differed by some unrelated commits.

## What is left

No function outside the kernel has over 1 µs now. A call reads a clock ten times, which is 0.5 µs, and takes admission's lock three times and the monitor's three.
