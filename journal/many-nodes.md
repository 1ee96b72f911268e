# What keeps a cluster from growing to sixty nodes?

## The problem

At a6986c59, 36 idle nodes filled four cores, and sixty did not start on six. Profiles and the code showed what grew faster than the cluster:

| what | growth for one node | share at 36 nodes |
| --- | --- | --- |
| judging which losses it would survive, four times a second, for a diary that never read the verdict | n⁴ | 49% |
| seeking a relay for each far peer, for each view | n³ | 5.5% |
| planning, on the nine members of the council | n³ | 6% |
| going through all links for congestion, each with a search for its site | n³ | 3.4% |
| sending and decoding pings, each of which listed all links | n² | 7% |
| probes of every store of the site | n | |
| dialing each lost node 60 times a second | n | none while all are up |
| a buffer of 256 KiB for each connection, times six for the collector's slack | n | |

## What we did

- The diary takes a sketch without a verdict. A verdict uses sets of bits, and stops as soon as one node is linked to all.
- No relay is sought unless one could win, or for a node that nobody hears.
- A far pair without a role pings every 800 ms. Each ping announces the rest that follows it, so the ends need not agree on roles. A revision that gives either a role ends the
  rest for the listener too, so such a node is missed as soon as ever, even if it dies at once. A change of the pair, of the node's state or of its wall clock sends one ping early.
- A ping lists the links that have changed since a ping that was echoed. Between voters every change counts, so a cluster of nine knows what it knew.
- A gateway patrols the next three stores by name, and any whose read is overdue.
- Feeds find a write's subscribers by its bucket.
- A peer that refuses connections is dialed less and less often, and at once when it calls.
- A connection's buffer starts at 8 KiB. That took a node of sixty from 430–530 MiB to 226.
- Each connection's check of every second shares one wake-up with the others.

## What failed

**Quick pings for a second after any change of a pair.** That was the first design. On full cores every pair changes all the time, so all pinged quickly and listed all links, which kept
the cores full. Sixty nodes took 82 s to start on four cores. With one ping for each change, and the smaller buffers, they took 35 s.

**Believing every rest.** A plain node of a site that was cut off still counted its resting peers as alive, and so kept its clients waiting. In a drill on fifteen nodes their longest waits were
1.5 to 2.4 s, against 1.3 s. Rests now end when all of their site's voters fall silent.

**One thread for each node** (`GOMAXPROCS=1`) did not make sixty fit either.

We guessed that the powers were the whole cost. Once they were gone, 36 nodes still took 3.0 cores, a third of it in Go's scheduler. An idle node's threads are woken
1,500 times a second, and on this virtual machine a wake-up comes with about 50 µs. A far ping takes up to five: the lab's courier twice, the reactor twice, and its reader.

## What is left

**Sixty idle nodes do not fit three cores.** On four they start and commit, but give each other up now and then. Of the 290 pings that a plain node sends each second, 190 stay in its
site and 60 go to far voters. Both kinds could rest if the site's voters spoke for their nodes. But reads are routed, and snapshots pinned, by what neighbours say, and the adjudicator
times a gateway's leases by its pings. We did not try that.

**Sixty nodes have not held 50,000 fares a second on 32 cores.** There was one run of each kind at bea10f41, on a host that was itself overloaded:

| run | result | the virtual processors ran / waited |
| --- | --- | --- |
| `bench/idle --nodes-per-site 20` | up in 3 s, 10.2 cores, 136 MiB a node, nobody given up | 220 / 143 s |
| `bench/line --nodes-per-site 20 --rate 50000 --cards 1000000`, for 12 s | 29,495 a second, p99 of 5 to 14 s, 587 µs a commit, 76,184 refusals | 724 / 255 s |
| the same load in a drill that kills the home site | no result within 90 s | 2,105 / 415 s |

None was profiled. Our guess is that batches thin out: twenty gateways times twenty stores in a site leave about one read to a message, and each entry wakes sixty nodes.

## What grows with the number of nodes

This is what grows, by arithmetic:

| for one node | at 9 nodes | at 60 | at 99 | at 300 |
| --- | --- | --- | --- | --- |
| pings that a voter sends each second: 10 to each node | 80 | 590 | 980 | 2,990 |
| pings of any other: 10 to its site and the voters, 1.25 to the rest | | 290 | 460 | 1,300 |
| open files for peers: 8 for each | 64 | 472 | 784 | 2,392 |
| links in its view, which it goes through 20 times a second | 72 | 3,540 | 9,702 | 89,700 |
| buckets for which it is asked first, of its site's 256 | 85 or 86 | 12 or 13 | 7 or 8 | 2 or 3 |

We estimate that a ping costs its two ends 0.1 ms together, so a voter among 300 nodes would give pings a third of a core. That is the thread which also
sends beats every 10 ms, and a round of 300 pings would delay one. So expect false fail-overs beyond 150 to 200 nodes. There the shares of rows also begin to differ
by a quarter or more. More nodes add room for rows, reads and clients. They add none for commits, which one machine decides and every voter syncs.
