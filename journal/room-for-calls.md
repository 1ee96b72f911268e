# Room for calls is the adjudicator's reserve

## The problem

On [twelve servers](runs/machines.md#with-calls-and-ranges), the load was never held again after the adjudicator's machine was lost, even at 80,000 a second. Its first thread was full, and went on offering
room for 84 to 100% of the calls. With the room forced to 0 the same thread took 2.6 µs a commit, and was 46% busy at 180,000 a second. Three rules kept the room open:

- The thread timed calls and requests, and moved toward the cheaper. It charged all its overhead to the few requests, so those looked dearer.
- Room stayed while a backlog shrank at all, however slowly.
- A successor began with all room, and could lose only a sixteenth every 50 ms.

## The rule

- Calls and requests are each timed by themselves, and overhead is charged to neither. Calls stay unless they take the thread 1.75 times as long, or 1.25 times in a backlog of 150 ms.
  A kind that has under a third of a period's transactions can only lower its estimate, and so can calls while the other threads rest.
- Otherwise room falls by a sixteenth for each 8 ms that the thread is behind, so a backlog takes all of it within 100 ms. It rises by a sixty-fourth, and stays while turns take 4 to 8 ms.
- A template of which over a third of the requests are run again has a room of its own, which a backlog does not touch.
- A cold successor of an adjudicator that made over about 20,000 commits a second begins with no other room.
- While over a quarter of the calls miss, they get only as much room as keeps the thread under 65% busy. A sixteenth is left, since misses pay for the scans that fill the table.

Admission control prolongs a recovery while its backlog shrinks. A full pool keeps its backlog at the client, so that part is inferred from the rate before the stall.

The table of rows had an index whose size was a power of two, and stopped at 47 million rows on a machine of 32 GiB. The index now has any number of parts, and the default is an eighth of the machine, where it was a tenth.
By arithmetic that is about 69 million cards, of which the index alone gives 55. On the servers it then had 61 million rows, and mostly under 100 calls a second missed, in place of 30,000.

## What it gives

A throwaway build slept for 600 µs a call and 260 a request, which is a hundred times the servers' costs, and made calls whenever it had room. These are single runs on four busy cores, before the last step below.

| | before | after |
| --- | --- | --- |
| the adjudicator is killed twice at 1,600 a second: until the backlog is gone | 5 s and 3 s | about 1 s each |
| the longest wait there, in ms. Both miss the drill's limit | 1,240 | 413 |
| 9,000 a second for 30 s, of which 3,550 can be decided | not run | at least 3,340 in each whole second |

At full scale, **no run has yet shown the rule as it now stands.** Two earlier forms of it failed there.

## Wrong guesses

**That a request always costs the thread a fraction of a call.** So the first form compared no costs. These are three runs in turn on 32 cores, with 3 million cards, for 12 s:

| | before | first form |
| --- | --- | --- |
| `peak` at 150,000 | 140,700, and **held twice** at 110 µs | 151,000 to 152,800, but **never held**, at 128 to 132 µs |
| the same, with 32 MiB for rows: never held | 124,700, 139,600, 127,100 | 149,100, 147,700, 140,500 |
| `tenants` at 130,000, for 6 s | held, 81 µs | held, 80 to 81 µs |

In the benchmark a call takes the thread 8.0 µs alone, but 3.3 with four ranges, and a request 4.0 to 4.9. On the servers a fifth of the calls had missed.

**That calls should go once they cost a quarter more.** On servers of three cores, with busy hosts, that second form did not hold peak, and the room jumped between 0 and 1. A short stall cut the room, and the few calls that were left
made stretches too short to gain. So the other thread rested for 3 s at a time, calls then did cost twice a request, and the room stayed low. The estimate of a request also sank to that of the luckiest period.
Short stretches now earn a rest of 200 ms at most, and no rest counts against calls.

**That light requests are slow in a batch of a thousand** (`trials/short-batches`). They took 3.2, 4.7 and 4.0 µs there, and 4.5, 4.4 and 4.2 in batches of 64. With their filters' cache misses taken together that was 4.5, 4.4 and 3.7.
Only the last is kept, since the filters took 6 to 7% of the thread on the servers.

## What is left

The thread's profile is flat, and a commit costs it no less than before. On three cores neither kind leaves much to spare at 150,000 a second.
On one slow host it decided 67,000 to 136,000 a second, and no more in the seconds when most were requests.

On those servers, commits fell from 150,000 a second to between 110,000 and 125,000 whenever shedding began, and west was spared while central starved. The model above does not show that, and we have not found the cause.
