# A fail-over under load, and its backlog

## The problem

At 40,000 a second, losing the adjudicator cost 410 to 500 ms, where the simulator said 220. The branch `trials/fault-trace` samples every node's counters, turns and beats, and the clients' waits, each 10 ms.

## Where the time goes

Nine or twelve real nodes on four busy cores, at 2,000 to 6,000 a second, before these changes. [Our runs of that code](runs/faults.md) at higher rates gave no timeline.

| stretch | ms | |
| --- | --- | --- |
| the fault, until both voters at home have missed the beats | 103 to 132 | their timeouts stood at 85 to 120, while the longest gap between beats in 25 s was 32 |
| the seal | 0 to 3 | |
| the council | 88 to 104 | a round trip of 70, and two saves |
| the rest of west's longest wait | 150 to 245 | 110 is the way there and back |

So a gate's 300 ms leave about 50 for noticing, and nothing for a backlog. From the code, three things grew with the load:

- The successor read 400 ms of the last log only once the council had decided. At about 1 µs a commit, that would be 60 ms at peak.
- It took all that had been sent ahead in one turn, in the order of arrival. West's requests are the oldest, and arrive last. Fetches leave at a turn's end, and their replies queued behind the next turn.
- Long turns take away the room for calls, which needs 3 s to come back. Under a surge on 32 cores, turns took up to 400 ms.

## The changes

| change | gain by itself |
| --- | --- |
| a refused connection makes the beats overdue, and a link that breaks is dialed again at once | a killed adjudicator was noticed by both voters after 32 ms, and not 74 to 122. Once |
| the third voter answers as soon as it misses the beats too | up to 10 ms, in a script |
| the timeout is twice the longest gap, and not 30 ms plus three times the lateness | 61 to 64 ms against 80 to 91, with gaps of 32. On 32 cores at 60,000 a second it stood at 52 to 55 |
| the log's tail is read while the council agrees | **not measured**: at our rates it took 1 ms |
| a turn reads 1,024 of the gateways' records, copies go oldest first, and other mail passes the rest | **not measured** |
| room stays while the backlog shrinks | **not measured** |
| the clients' loop sends refusals itself | under a surge, 28,800 commits a second against 23,500, once each. Most of a refusal is now its socket |

All together, at 40,000 a second on 32 cores, once each: a killed or paused adjudicator was given up after 43 ms, the epoch began at 129 and 143, and the longest waits were **358 and 352**. Room stayed whole, and no turn took over 46 ms.
So 210 to 230 ms still follow the epoch's start, against 150 to 160 at low rates. We take the difference for the 8,000 requests that were carried over, and their 700 misses. That is where to go on.

With the new timeout, ten minutes on four cores that were also compiling had no false alarm. Once both voters were overdue within 40 ms of each other, so there is little to spare.

## What we did not keep, or build

- **Shorter waits while shedding** (`trials/strict-shedding`), so that a pool's connections come free and its queue drains. The controller then swung by a quarter in its model, and in a lab it recovered no sooner.
- **Running the backlog while the council agrees**, and holding the entries back. It would hide another 30 ms of work at peak, by estimate, but every output of a term would need a gate.
- **Halving the second** for which a slow node keeps its roles. We had no machine on which to count the false alarms near capacity.

## Wrong guesses

- That a session's refusal cost several commits. By the CPU of two runs it was about 32 µs, and is about 26 in the loop. So where processors are the limit, three times the best throughput
  cannot be refused with a fifth of them: the excess queues at the clients, and outlasts the surge.
- That a killed process closes its sockets at once. That took 25 to 70 ms on busy cores.
- That an adjudicator which sleeps could stand in for a full one on four cores. With 200 µs for each request at 4,500 a second, neither the old lab nor the new ended three trials in a minute.
