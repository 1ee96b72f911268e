# What stood between the lab and 150,000 a second

The runs are in [journal/runs/machines.md](runs/machines.md). All were `peak` on 60 million cards, on twelve virtual
machines of 8 cores, unless it says otherwise. A trial there is mostly 30 s and was made once, on machines whose speed changed by the
minute, so small differences mean nothing.

## Stalls that were not ours

The first runs had a good median and a p99 of 200 to 700 ms (2d86cca). We suspected `fsync`, then the hypervisor, then lost
packets and TCP's timeouts. So every machine sent every other a datagram each 20 ms (f7fe43b, and through the long run). None was lost. But
some of one machine's paths would hold theirs in both directions for about 64, 128, 256, 500 or 1,000 ms, and TCP's retransmissions were
nearly all of packets that had arrived. The tunnels between the machines carry packets over TCP themselves, so something beneath us was backing off.

A second connection would take the same path. A relay through a neighbour could help between servers, but most paths are to clients, where
we can do nothing, and we did not build it. **So Tidewater still waits out such a stall**, until it has lasted 350 ms and control picks a relay. We
replaced the machines that had the most. The long run then had five seconds with a p99 over 300 ms, where the first had 117, but several later runs met many more.

Packets were lost only in bursts. After a pause a node answers thousands of clients at once, and the tunnel's queue holds 2,000.

## Where the median went

With stalls out of the way, the median was 25 to 30 ms over the floor, on machines that were half idle. Timers in a trial build (e05fb8d) gave,
as medians at an east node: about 6 ms to and from the client, 7 for each round trip to the stores, and 14 over the floor from submission to outcome.

A fare made two such round trips, since its account's key is in the gate's row. That row is cached, but the function's list of keys to fetch cannot see
through it. Now each cached row remembers the key that transactions went on to fetch, once that was the same twice running, and it is fetched with the first
batch (`txn/foresight.go`, 285bae7). That needs nothing from SQL, and a wrong guess costs one read. Round trips fell from 1.53 a transaction to 1.07. The gain in
the wait, which should be about 3 ms, was lost in the machines' noise.

| also tried, at 150,000 a second | p99 at east, ms |
| --- | --- |
| rounds of 1.5 ms in place of 3, and log entries each 2 ms in place of 4; three times in turn | 116, 113 and 113, against 109, 105 and 106 |
| 22 servers of 4 cores | 1,212 and 1,663; 167 with an adjudicator of 8 cores. Each machine pays for its tunnel, and for more peers |
| generators by site, on 22,000 connections in place of 30,000 | 111 against 123, and 118 against 130. A connection that is used again within 40 ms needs no packet to acknowledge its last answer |

The last is a change to the clients, not to Tidewater, and the long run has it.

## The adjudicator needs its machine

At first 85% of commits were run again at the adjudicator, and its machine could not serve clients too: east's p99 was 152 and 285 with them (f22b94f), and
101 without (cd10046). Since [amendments](one-adjudicator.md) it is 113 with them (7f44ec1). What is left looks like garbage collection, which took that node
40 to 80 ms with clients' stacks to scan, and about 5 without. `GOGC=1000` made it worse while the heap grew, as new pages are dear in these machines.

Control now gives new roles to the nodes with the fewest connections (fa238a5). That failed its first test. In a fail-over every node falls behind the clock, and the
planner sees its own fall first, so it passed itself over for a node with 5,000 clients. Catching up took 43 s. With frontiers compared instead, it took 14 (d4afa61).

## The door made a pause permanent

After the adjudicator lost power (79d9dd6) the backlog drained at 185,000 a second, and nine seconds later was nearly
gone. Then admission control's excuse for a fail-over ran out, and it began to refuse. Clients retried, 140,000 times
a second, and commits fell to about 140,000: less than was offered. So the backlog grew for as long as we watched, to 25 s.

![before](../bench/plots/adjudicator-loses-power-before-the-fixes.png)

The overload test had never shown this, since its clients do not retry. From 0930668 mild strain had to last 14 s before the
door moved, and a fail-over was excused for 25 s. The same fault then cost six seconds. [overload.md](overload.md) has the later rules.

## A repair took the whole cluster down to a third

Three nodes copied a lost one's rows at 40 MB a second each. That took 8 s, in which commits at *all* sites fell to
about 50,000 a second (79fe091). We inferred, without a profile, that they read from the adjudicator's machine. At 10 MB a second,
and from other machines (56565b9), the repair took 27 s, and p99 passed 300 ms in two of them. We did not measure the two changes apart.

## The generator's share

- A site that came back got its requests before it had connections, and its first node got all 30,000 clients. That looked like a second outage of 2 to 4 s. It
  now waits for nine clients in ten (6a6d986).
- In an earlier run west's p99 grew to 6 s while east was cut off. Its counts fit one generator of eight that still took central for lost, long after the first cut
  had healed. That one sent all its 13,750 requests a second to west, on connections that could carry 12,200. We do not know why it could not reach central, and
  did not see it again. A result now says how long each node was done without.

## Also found

- After all nodes were killed at once, some threw their stores away and copied them again, because no holder of the log
  had been heard *yet*. Fixed in 5e1e9f6.
- Taking a lost site's vote after 6 s cost half a second in the middle of catching up. A busy cluster now waits up to 20 s (fa238a5).

## Wrong guesses

- That running reruns in parallel, or more adjudicators, would lift the ceiling. Doing less for each commit did.
- That 3 generators were enough because they had cores to spare. Their tunnels had not.
- That the stalls were lost packets, and that more and smaller machines would be cheaper.
