# Long waits under a fault

## The problem

At 0cffcf7 every long run of `tidewater check` failed on *short pauses*. Mostly it was a contended request that waited, for up to 6.6 s, while uncontended ones did not.
We logged each step of every one-message transaction that took over 1.2 s, and each reservation that a commit waited for. Then we swept single faults through the simulator,
where nothing else competes for the machine. There were four causes in the database, and one in the load. [The runs](../bench/checks.md) have the figures of the whole check.

## A lease for a client that cannot use it

Behind a link of 5 Mbit/s west was still heard, so its clients kept their leases. Each ran out, and kept a row's writers waiting for 1.3 s. Each also left a debt of up to five times that.

| option | against it |
| --- | --- |
| bound a commit's wait, and then let it spoil the reservation | it breaks the promise of `FOR UPDATE` with no fault at all |
| have the gateway confirm each grant | another message for every reservation, and each of a sick node's still costs the time-out |
| have the gateway judge its own lag | in a pause of all commits every gateway lags, and the grants already made stay |
| hold a lagging node's requests back | a site that is always far could never lock a row |
| **no lease if the frontier that a node was last heard to have is 0.5 s older than home's** (77eaf33) | a node that stalls for that long with no fault can lose its row. Silence of 0.35 s already did that |

That one measure covers a slow link either way, a slow disk and catching up, since the news has made the trip that the client's commit must make. In the simulator, with west
0.8 s late, a writer at central waited 1.55 s and now waits under 0.2.

## Sent back by a migration

Each step of a `CREATE INDEX` sends the requests in flight back to their gateways. The third try then reserved all its rows, with its definitions. So a fare that never
needs a reservation had to queue behind interactive clients, and rest for their debts. We saw that take 1.2 s after a hand-off, and 3.9 s after a slow link. It now reserves the
definitions alone, and does not rest (03e217b). A rerun settles the rows as usual. In the script, its longest wait is under 0.7 s; it is 1.0 with the rows, and 1.8 with the rest.

To plan it anew beside the adjudicator would spare the trips altogether. We did not try that: all that is in flight would be compiled and rerun there at once.

## The slow node of two

A straggler was found by two neighbours, so a site of two nodes never found one. A node that was 458 ms late was not silent for long enough to be given up either. It kept its
ranges and its vote, and its partner read the logs through it: a pause of 4.1 s, and 6.8 s for the change feed, which made one slow trip after another.

A node now accuses its only partner if the round trip to that is 100 ms longer than to another site (782409a). The slow one cannot say so in return, since all its trips are long.
We did not compare the two from other sites, because a narrow link delays them unequally. Nobody reads a log from a straggler, or waits for it to act in the council.
In the simulator the longest wait above the floor fell from 1.9 to 2.8 s, by victim, to 1.1 to 1.2.

## A duel in the council

With all of home's disks at 115 ms, one member there and one at east deposed each other for 2.7 s. Each had just appended its own proposal, took the other's log for too short, and stood again.

| option | slowest of 35 moves from such a home, detection included |
| --- | --- |
| as it was | 2.98 s |
| a deposed leader gives its rival the time to win | 2.78 s: the slow one wins, and is slow |
| a member with a slow disk stands aside while the others are a majority | 3.01 s: they still gave way to one that had stood just before it was found slow |
| **that, and nobody gives way to it** (d416868) | 1.57 s |

## The load that was still away

Some pauses of the load, of 2.2 to 2.8 s, showed in no node's log. Those requests had been sent to another site than their own, and that was the one which the fault then struck. They waited out the
generator's 2 s of patience there. Their own site had been back for 3 s, but it gets its requests only once most of its clients have connected, or after 5 s. An idle client noticed that
its connection was closed only with its next request, so it took the 5 s. It now notices at once (345e5ac). With the same 25 faults, no request that was sent away waited over 1.8 s, where 185 had.

We did not excuse such requests in the check, nor lengthen the calm between faults. Either would have made it less strict.

## What is left

- **Disks at the edge of slow.** Under `spread`, a site's disks of 50 ms on a busy machine were found slow one by one. Three hand-offs made one pause of 3.9 s. We tried waiting a second for more
  such news while commits go on. In the simulator they do not go on, since a node syncs nine logs in turn, so we could not show a gain and took it out.
  In a later run, a hand-off that could have waited began while those disks were already holding commits up, and a request took 3.3 s. Putting that off is untried.
- **A cut that moves, with under three nodes a site**, stops commits if it has lasted over 6 s. That is [the price of the early demotion](waiting-for-a-site.md#when-a-lost-site-loses-its-vote).

## What we guessed wrong

- **That the clients of dead nodes kept their reservations, or that the queue was slow to come back after a hand-off.** Neither explained any wait of over 2 s that we traced.
- **That a contended request is one on hot rows.** The check counts any other query that takes over 5 s among them, and the longest that we caught was a reader of the change feed.
