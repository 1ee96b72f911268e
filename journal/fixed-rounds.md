# One length for a gateway's rounds

## The problem

A busy gateway works in rounds, so that one wake-up and one message serve many requests. Four rules chose their length:

| rule | what it chose |
| --- | --- |
| `roundFor`, for the clients' loop | 2 ms with few calls in flight, 1 ms with many, and 4 ms while the processors were busy |
| the pacer's three phases, for sessions | 3 ms, or 6 ms while stores answered within 2.5 ms |
| `node/processors.go` | whether processors were busy, from `/proc`. Pings told the log's leader, which then sent entries in groups |
| `roundWork` | a loop that was behind left attempts to the sessions' goroutines, where they cost more |

The last two made requests slower or dearer just when the node was behind.

## The options

These are of trials on `54cd292a`, with `peak`.

| rounds | CPU | median wait |
| --- | --- | --- |
| 4 ms in place of 2, at 100,000 a second | 1.1 µs a commit less | 1 ms more, by arithmetic |
| 4 ms in place of 1, at 45,000 | 10 µs less | 2.7 ms more |
| 2 ms, with entries of 4, at 150,000 on 32 cores | 68, 60 and 59 µs | 16, 14 and 14 ms above the floor |
| **1 ms**, with entries of 2 | 69, 66 and 66 µs | 10 ms each time |

## What we chose

One constant, `txn.Round`, of 1 ms, for the loop and the pacer. An idle gateway has no rounds. No rule that chooses among lengths could gain more than the table shows.
A gateway that is short of processors gets longer rounds by itself, since the timer of the next starts only when one has been served.

The pacer lost its phases with that. They kept a request that reads and then submits to one round of 6 ms, and two rounds of 1 ms are shorter.

## One millisecond or two

`peak` at 150,000 a second with 3 million cards, for 15 s on 32 cores, in turn. All six runs were held and audited, and refused nothing. The host was busy in the first two pairs.

| | µs a commit | p99 above the floor, at the worst site | east's median above it |
| --- | --- | --- | --- |
| rounds of 1 ms, and entries of 2 (1ba9a49e) | 105, 97, 99 | 164, 217, 46 | 33, 45, 18 |
| **rounds of 2 ms, and entries of 4** | 95, 95, 94 | 70, 122, 34 | 26, 24, 17 |

The longer pace won each pair, even in the median: the deciding thread is nearly full, and longer batches suit its stretches. So it is kept. By arithmetic it costs a lighter load 1.5 ms.
Five earlier runs on a busier host gave 107 and 99 µs for the shorter pace, 94 and 96 with only the entries longer, and 95 with both. Three of them were not held.
