# Where the median wait goes

## The problem

On [separate machines](runs/machines.md) the median was 26 to 38 ms above the floor, which leaves no room for a p99 within 40. The lab showed 26 to 27.

## What each step gains

The branch `trials/hops` times each hop, and changes its settings every two seconds within one run (`bench/hop-series` there, at `92a586e8`).
So all settings meet the same host and the same data. Each figure is the median of about three seconds of `peak`, with 2 million cards on a quiet machine of 32 cores.
Each cell has µs a commit, and then east's p50 and p99 in ms above the floor. So few seconds give a p50 within about 2 ms, and only a rough p99.

| setting | 100,000, three threads a node | the same, with no room for calls | 140,000 | 50,000 |
| --- | --- | --- | --- | --- |
| groups of two entries, rounds of 4 ms | 113: 26, 75 | 147: 26, 52 | 109: 27, 44 | 143: 18, 28 |
| no groups | 140: 22, 47 | 153: 23, 39 | 117: 21, 32 | 166: 15, 21 |
| and rounds of 2 ms | 131: 18, 42 | 173: 21, 38 | 122: 23, 51 | 168: 13, 20 |
| **or of 1 ms** | 143: 18, 29 | 167: 19, 56 | 122: 21, 47 | 170: 12, 19 |
| or no rounds | 156: 16, 26 | 187: 21, 45 | 142: 31, 65 | 219: 11, 17 |
| rounds of 1 ms, and entries and questions of freshness every 2 ms | 153: 18, 58 | 179: 18, 44 | 139: 25, 66 | 226: 12, 19 |
| rounds of 1 ms, and entries leave home before its watermarks are synced | 150: 16, 29 | 179: 17, 43 | 122: 19, 29 | 185: 12, 20 |
| rounds of 1 ms, and cores leave the reactor from turns of 100 µs | 132: 18, 36 | 171: 20, 41 | 121: 21, 30 | 176: 12, 19 |

## The hops

These are means in ms, for east's clients at 100,000 a second, first with the old setting and then with the bold one. The round trip of 70 is taken out.

| hop | as a call | with the attempt at the gateway |
| --- | --- | --- |
| from reading the request to submitting it, with any store read | 0.5 → 0.2 | 3.3 → 2.1 |
| from there to its timestamp | 2.7 → 2.3 | 3.1 → 1.8 |
| until its entry is closed, by arithmetic | 2 | 2 |
| waiting for its group | 3.7 → 0.2 | 2.9 → 0.1 |
| to home's voters, and their sync | 2.7 → 2.6 | 2.7 → 2.2 |
| their watermark | 1.2 → 1.3 | 1.5 → 1.2 |
| east's sync | 2.2 → 2.4 | 2.3 → 1.9 |
| its watermark | 1.0 → 1.2 | 1.3 → 1.1 |
| applying, and waking the clients' loop | 0.7 → 0.5 | 1.0 → 0.7 |
| the remainder: votes, sending between sites, feeds | 3.4 → 2.6 | 2.2 → 1.9 |
| **inside the nodes** | **20.1 → 15.3** | **22.3 → 15.0** |
| the clients' median less that: the round, sockets, the generator | about 6 → 3 | about 4 → 4 |

On separate machines a request waited 0.3 ms in the generator before it was sent. TLS and misses were not timed apart.

## What we chose

The bold row, **which wins 6 to 8 ms of the median, where we aimed at 12**. It costs 13 to 30 µs a commit, so a node measures its processors, with its neighbours' use of them.
From 80% until 65% it keeps long rounds, and its pings ask the log's leader for groups. Groups also stay below 6 MiB a second, or about 60,000 fares, where the target is met anyway.
The table is of forced settings. The rule that chooses between them has not been timed in the lab. With it, `1e1875a3` did not hold peak on separate machines with three cores a node and busy hosts.

## What lost, or is left

- **Leaving home one sync sooner** gains 2 ms. Only slow disks do that today, and we did not make it the usual path without a review of the seal. Four syncs in a row are now the largest part, at 7 ms.
- **Light load is no cheaper.** At 2,000 a second a commit took 1,450 µs. With every write a call it took 1,163, for the same wait, but that changes where all quiet applications run, and was not built.
  Rounds of 4 and 8 ms took 1,379 and 1,293, for 2 and 5 ms more. With no groups it took 1,813.
- **Nor is idling.** Eighteen idle nodes took 1.9 of four busy cores, and each put a thread to sleep 1,800 times a second. Go's scheduler had 24%, the lab's courier 15%, and control's turns 13%. No one timer stood out.
- **Nor is 50,000 a second**, to which short rounds add about 4 µs. Of its 143, the scheduler had 20, clients' sockets 22, messages 20, the loop 14 and the adjudicator 14.

## Wrong guesses

- That more entries would help. A sync takes over 2 ms under load, so entries every 2 ms only wait for the one before.
- That attempts at the gateway add 15 ms. In the lab they add about 1. Its hops inside a site are far shorter than those of the separate machines, whose round trips often took 2 to 3.5 ms.
- That a fare has 150 bytes in the log. It has about 100, so the first bound of 10 MiB a second kept groups up to 100,000 fares.
