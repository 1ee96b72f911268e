# What to send on a link that is too narrow

## The problem

With each of the three links capped at 2 Mbit/s, `4d04225` committed 1,200 a second with a p99 of about 105 ms at east, and 3,500 when it was offered more.
Since then we had added nine voters, a second route, datagrams and parity, and the rate had fallen to 230 in one run, and to 600 to 1,000 in another.

We counted the bytes from central to east at 1,200 a second, with no cap. The link carries 250 kB a second.

| | kB a second |
| --- | --- |
| pings, 90 a second of 550 bytes, and as much in parity | 111 |
| the log, by two routes, and as much in parity | 509 |
| probes, once packets were lost: 1,400 bytes each, on each of nine streams of pings | about 150 |

The probes turned overload into collapse. They lost more pings, which brought relays, relayed pings and seals onto the same links.

## What we changed

- **A probe is large only where size is in doubt**: when the oldest segment is large, or small datagrams are known to pass. And probes no longer count against the rate.
  At the least rate they took all of it, and the stream never got on.
- **Messages are compressed by those before them**, in one Zstandard stream for each connection. That is done for streams under 256 kB a second, and on narrow links.
- **Parity and the second route rest** on a link that has proved narrow. They come back after 5 s, and if that fills it again, after 20 s and then 60.

Bytes for each message, from a recording at 1,200 a second:

| | as it was | deflate, level 2 | Zstandard, fastest |
| --- | --- | --- | --- |
| ping | 692 | 154 | 156 |
| requests | 287 | 99 | 104 |
| log entry | 504 | 261 | 265 |
| a voter's progress | 73 | 25 | 31 |

We took Zstandard for its time, 10 to 25 µs a message against 4 to 45, and its memory, 500 kB a stream against 800. Batches of five would save only a tenth more.

| three links of 2 Mbit/s | offered 1,200 a second | offered 4,000 |
| --- | --- | --- |
| `4d04225` | all; p99 100 to 120 ms | 3,500 |
| `0cffcf7` | under 150 for 3 s, then 600 to 1,000; waits grow past 7 s | |
| compression and rest, without the probes' cure | all in the end, after 6 s of waits up to 2.2 s, and a move of the adjudicator | |
| `4af0d87` | all; p99 about 90 ms, and up to 380 in the seconds when the cap begins and when parity is tried again | 1,900 to 3,300, after a second with next to none |

Compression cost nothing that we could measure. At 20,000 a second a commit took 171 and 193 µs with it, and 189 and 209 without. With 0.1% and 1% of loss the lab stayed on target,
at 90 / 89 / 130 and 94 / 91 / 133 ms. None of this has run on separate machines with loss.

## What we guessed wrong

- That `lab slow all --mbit 2` caps each link. All paths share that one rate, those inside sites too. `4d04225` falls to some tens a second under it, and we to none.
- That fewer bytes would be enough. The probes mattered more.
- That bytes between nodes are much of the cost at peak. In profiles of real machines at 150,000 a second, sending takes about 6% of the processors' time and receiving
  about as much. A commit is some 340 bytes as a request, and 95 in the log. The only waste that we found is that the voters of a site fetch from each other 1.6 times what they lack. We left it.

## What is left

- A link that is merely narrow is not gone around. Under `spread` every commit needs every link, and one link of 1 Mbit/s made waits of 9 s at 500 a second.
- No stream goes below 8 kB a second, so with nine logs the streams' floors alone fill 1 Mbit/s.
- If all links are too narrow, the one that home does not use looks well, and the adjudicator moves once for nothing.
