# Room for calls is the adjudicator's reserve

## The problem

On [twelve servers](runs/machines.md#with-calls-and-ranges), the load was never held again after the adjudicator's machine was lost, even at 80,000 a second. Its first thread was full, and went on offering
room for 84 to 100% of the calls. With the room forced to 0 the same thread took 2.6 µs a commit, and was 46% busy at 180,000 a second. Three rules kept the room open:

- The thread timed calls and requests, and moved toward the cheaper. It charged all its overhead to the few requests, so those looked dearer.
- Room stayed while a backlog shrank at all, however slowly.
- A successor began with all room, and could lose only a sixteenth every 50 ms.

## The rule

- Calls and requests are each timed by themselves, and overhead is charged to neither. Calls stay unless they take the thread a quarter longer. A kind that has under a third of a period's transactions can only lower its estimate.
- Otherwise room falls by a sixteenth for each 8 ms that the thread is behind, so a backlog takes all of it within 100 ms. It rises by a sixty-fourth, and stays while turns take 4 to 8 ms.
- A template of which over a third of the requests are run again has a room of its own, which a backlog does not touch.
- A cold successor of an adjudicator that made over about 20,000 commits a second begins with no other room.
- While over a quarter of the calls miss, they get only as much room as keeps the thread under 65% busy. A sixteenth is left, since misses pay for the scans that fill the table.

Admission control prolongs a recovery while its backlog shrinks. A full pool keeps its backlog at the client, so that part is inferred from the rate before the stall.

The table of rows had an index whose size was a power of two, and stopped at 47 million rows on a machine of 32 GiB. The index now has any number of parts, and the default is an eighth of the machine, where it was a tenth.
By arithmetic that is 69 million cards, of which the index alone gives 55.
