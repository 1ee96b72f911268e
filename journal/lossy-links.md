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
of the packets. At 50,000 a second [on separate machines](../bench/links.md), cubic's 8 × 2 fell seconds behind, and the best bundles missed.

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

How fast a stream may send was the hard part, and has [an entry of its own](send-rate.md).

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

## What we got wrong, and a second reader found

- **A healed link stayed down for 7 s.** At 90% of loss the connections are replaced, and a new one's handshake sat in TCP's back-off until its limit of 10 s.
  `tidewater check` (seed 1525154660) paused the relay 3 s after the healing, and the other two sites were cut off from each other. The limit is now about 2 s while
  a relay stands in. The same steps by hand cut them off in five trials of five before, and in none after. This was seen on the lab's model of TCP, not on the kernel's.
- **Datagrams that were blocked for 24 days stayed so**, and were counted as forged, since the probes' numbers had run out of the receiver's reach.
- **A path that stopped passing large datagrams paused commits for up to 1.96 s.** Each stream finds that out alone, at its first large segment, and waited as long as for silence.
  A commit could meet two such waits in a row. We blamed compression, which makes segments small, but it was 1.9 s without that too. A stream now turns to its connection once small datagrams have
  overtaken a large one for a round trip and 100 ms. With three nodes, the four pauses of one seed went from 0.8–1.9 s to 0.4–1.1 s. Under simulated loss of 2 to 50%, no stream turns more often than before.

## What is left

- Parity does not repair a burst that takes most of a group. That costs a round trip, as on TCP.
- A link that is merely narrow is not gone around. A site whose links all lose over 30% nearly stops.
