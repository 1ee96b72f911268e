# Links that lose packets

## The problem

Every earlier figure came from links that lose nothing. With 1,500-byte packets and one in a thousand lost between east and central,
`4d04225` fell 6 s behind at a sixth of peak, and east refused its clients. There are two causes. Cubic takes each loss for congestion,
and then carries under 1 MB a second, where the log needs 3.5 at a third of peak. And whatever the congestion control, all that
follows a lost packet waits a round trip for it.

We built the best TCP that we could, and then datagrams with parity. Waits below are p99 in ms, for east / central / west, whose targets
are 110 / 110 / 150. Bytes are all that cross between sites for one commit, headers included.

## TCP at its best

`22e3921` sends a stream over a *bundle* of connections, each piece on the two or three that are least behind, and takes the first copy.
It reads each connection's retransmissions from the kernel, and goes through the third site above 3%. First on one machine's kernel,
with `bench/kernel 8000 20 -loss …`:

| congestion control, connections × copies | loss | p99 | bytes |
| --- | --- | --- | --- |
| cubic, 1 × 1, as before | 0.1% | 856 / 248 / 251 | 304 |
| BBR, 1 × 1 | none | 247 / 118 / 336 | 321 |
| BBR, 1 × 1 | 0.1% | 303 / 164 / 346 | 319 |
| BBR, 8 × 1 | 0.1% | 173 / 149 / 680 | 326 |
| cubic, 8 × 1 | 0.1% | 189 / 155 / 256 | 328 |
| BBR, 8 × 2 | 0.1% | **86 / 85 / 127** | 654 |
| cubic, 8 × 2 | 0.1% | **84 / 84 / 126** | 664 |
| BBR, 8 × 2 | 1% | 169 / 165 / 260 | 652 |
| BBR, 8 × 3 | 1% | 132 / 124 / 207 | 987 |
| BBR, 8 × 2 | 20% on one link | 356 / 156 / 167 | 824 |

BBR misses with no loss at all, since it nearly stops for 200 ms in every ten seconds. But two copies over eight connections were on target at
0.1%, which we had not thought possible. It does not last: a piece waits when both of its connections do, and that grows with the square
of the packets. At 50,000 a second [on separate machines](runs/links.md), cubic's 8 × 2 fell seconds behind, and the best bundles missed.

## Datagrams

`fa61b2d` and the commits after it. The same machines, mostly for about a minute each. These bytes leave out what west sends, which we lack for TCP.

| | loss | p99 | µs of CPU | bytes |
| --- | --- | --- | --- | --- |
| one connection, `4d04225` | none | 106 / 91 / 125 | 95 | 192 |
| cubic, 8 × 2 | none | 88 / 86 / 135 | 96 | |
| datagrams | none | 92 / 87 / 125 | 90 | 202 |
| BBR, 8 × 2 | 0.1% | 127 / 118 / 214 | 101 | 388 |
| cubic, 32 × 2 | 0.1% | 157 / 120 / 181 | 110 | 386 |
| datagrams, on the other three machines | 0.1% | 99 / 92 / 124 | 101 | 217 |
| BBR, 8 × 2 | 1% | 242 / 214 / 332 | 119 | 386 |
| datagrams, on the other three | 1% | 104 / 95 / 128 | 110 | about 245 |
| BBR, 8 × 2, and a detour | 20% on one link | 3,736 / 190 / 224 | 103 | |
| datagrams, for 100 s of 180 | 20% on one link | 101 / 104 / 135 | 100 | twice as many on that link |

The datagrams' bytes are from the three-minute runs. CPU differs less between the designs than between two runs of one, by what the
machines' neighbours do. So datagrams win on the tail and on bytes: 5% more than plain TCP with no loss, and 13% at 0.1%, against 100%. At 8,000 a second the
groups are small, and they cost 25% more with no loss. Their price is 1,900 lines, and a congestion control of our own.

## The design

- **One stream, two carriers.** The frames that TCP carried are cut into numbered segments, which go as datagrams or on the connection. The receiver does not
  care which. So falling back loses and reorders nothing, and the cores kept their guarantees without a line changed.
- **Security is TLS's.** Keys are exported from the connection (RFC 5705), as in DTLS-SRTP. Datagrams are sealed by Go's AES-GCM, and WireGuard's filter drops replays.
  Nothing is answered before it is authenticated, and answers go to the address given inside TLS, never to a datagram's source. DTLS would have
  added a second handshake, and QUIC's datagrams obey a congestion control that yields to loss. We built neither.
- **Parity spans 3 to 6 ms**, and not one batch, since half of the messages are small acknowledgements, which a group each would double. `klauspost/reedsolomon` makes it.
  Its amount is the least that leaves one group in 50,000 beyond repair, at the measured loss.
- **Pings and copies use it too.** At 20% of loss, pings on TCP stall, and routes flap. And only a sender that sees its own queue can give way.
- **A detour is for over 30%.** East's way through west takes 260 ms, so parity is quicker for as long as it works. Placement then takes the link for cut. Before it did,
  at 50% the adjudicator moved between central and west three times in 11 s.
- **No sysctl.** Linux may grant a socket 208 KiB, which is 17 ms of peak. A port then has up to 16 sockets. With that limit set, they overflowed while two runs were measured, by 32 and 117 datagrams.
- **On TCP alone** a stream uses cubic, and BBR for a minute after each loss. That survives 1%, and is not held even at 0.1%.

## The rate, which was the hard part

A stream must not slow down at 20% of noise, and must at 20% of overflow.

1. `a37fe8a` **tried**: it cut its rate, and if three cuts did not help, took the loss for noise. Three streams on one link without a buffer make each
   other's cuts look futile. In simulated time, a quarter of the seeds wasted 35 to 95% of what they sent. Three patches (`52d49fb`) moved the failure about. And on real
   machines the trial itself cost east three bad seconds, with waits of 1.3 s.
2. `f430eea` **does not try**. Up to 30% is noise, unless the link has lately been full by its queue, or by more loss than that. It wastes about 15% behind a policer.
3. Parity followed a three-second mean of the loss, so after a sudden 20% east was not held for 7 s. It now jumps (`de32c50`), and one second is bad.
4. **Dozens of streams each found out alone.** With east capped at a quarter of its need, nine nodes offered up to three times the link, pings were lost for seconds,
   and the deaf site sealed the log for all. Streams that had been idle opened wide in turn, silence made others send everything again by TCP, probes filled what was
   left, and pings waited for their own rate. Our simulation had four streams, and showed none of it. Now nodes tell their site that the link is full (`0480af0`, `f1acf4d`).
   At first one late answer was enough for that, and a stalled machine slowed its whole site. The queue must now last for a round.

**Copies** give way at 10 ms of queue, and commits at 75. That is enough in one queue. But the machines' link shares its rate equally among busy senders,
so the copy saw no queue while the log starved. With east capped at 1.5 times its need during a repair:

| | east's p99 |
| --- | --- |
| nodes tell their site when commits queue, and copies then halve (`4a150dc`) | 2,818: the copy tried the limit again every ten seconds. That run's machines were noisy too |
| a copy that has slowed commits keeps to half for three minutes (`296ef28`) | 301: the first overshoot alone took 2 s |
| beside heavy commits, it adds only 3% a second to the link's load (`d03fba8`) | 178 |

So a repair beside heavy commits takes most of a minute to reach its full 10 MB a second, even on a wide link. We first let that three-minute limit hold a node's log stream too, while it caught up.
In one run of three east then did not recover in time after a cap, which we put down to that (`1b2701d`).

## The lab against the kernel

The lab's datagrams are real, and only their fate is drawn. Its TCP is a model: a loss costs a round trip and a quarter, and BBR pauses every ten seconds.
Without that pause it gave 167 / 148 / 254 at 0.1%. `bench/kernel 8000 25` against a lab of three nodes under `lab slow`, at `4a150dc`, on a busy machine:

| | kernel, p50 | lab, p50 | kernel, p99 | lab, p99 |
| --- | --- | --- | --- | --- |
| no loss | 78 / 78 / 118 | 77 / 77 / 117 | 86 / 86 / 126 | 86 / 86 / 125 |
| 1% | 78 / 78 / 118 | 78 / 78 / 118 | 87 / 86 / 126 | 128 / 120 / 157 |
| 1%, at `5c368be` | 79 / 78 / 118 | 77 / 77 / 117 | 89 / 88 / 128 | 88 / 87 / 127 |
| 20% on one link | 82 / 81 / 119 | 79 / 79 / 117 | 98 / 98 / 131 | 93 / 92 / 128 |
| 50% on one link | 160 / 119 / 119 | 158 / 117 / 117 | 175 / 134 / 134 | 171 / 130 / 130 |
| TCP alone, no loss | 78 / 78 / 118 | 78 / 78 / 118 | 92 / 92 / 131 | 161 / 150 / 204 |
| TCP alone, 0.1% | 78 / 78 / 118 | 78 / 77 / 118 | 261 / 143 / 362 | 266 / 249 / 371 |
| TCP alone, 1% | 119 / 113 / 192 | 134 / 118 / 213 | 330 / 268 / 416 | 346 / 256 / 410 |

The two lab runs that stand out shared their cores with builds and fuzzers. The lab does not model cubic's window, so it is too kind to a kernel without BBR.

## What a second reader found

- **A healed link stayed down for 7 s.** At 90% of loss the connections are replaced, and a new one's handshake sat in TCP's back-off until its limit of 10 s.
  `tidewater check` (seed 1525154660) paused the relay 3 s after the healing, and the other two sites were cut off from each other. The limit is now about 2 s while
  a relay stands in. The same steps by hand cut them off in five trials of five before, and in none after. This was seen on the lab's model of TCP, not on the kernel's.
- **A pause became the round trip.** An acknowledgement that waited out a minute's pause of its process left an idle stream to wait 35 s for its next lost segment.
- **Datagrams that were blocked for 24 days stayed so**, and were counted as forged, since the probes' numbers had run out of the receiver's reach.

## What is left

- Parity does not repair a burst that takes most of a group. That costs a round trip, as on TCP.
- Above 3% of loss a copy slows to 128 KiB a second, since it cannot tell noise from a policer, and must give way.
- A link that is merely narrow is not gone around. A site whose links all lose over 30% is slow for some seconds, until [a trial](bugs/very-lossy-site-nearly-stops.md) has shown that to be noise.
- A stream that has been idle opens at 16 MB a second. Its first burst on a link of a few Mbit/s loses pings for some hundreds of milliseconds.
- The tests of the rate keep their limits with their own seed, and did with nine of nine at `7bd4779`. At the commits before, a third of the seeds went over one.
