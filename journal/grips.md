# Grips, and a backlog that would not drain

## The problem

A rerun whose keys depend on a value that keeps changing *grips* that value while it fetches from a store. TPC-C's delivery does, three times over. At 4d04225 three quarters of the
adjudicator's time in a collapse went to walking the table of locks, so we gave it an interval index, and expected that to be the cure.

It was not. At 5908aff, with 10 warehouses of a tenth of their size, on 8 cores of a busy machine, 2,000 a second were offered and the p99 was 8 s. The index now took two thirds
of the thread. Each transaction that waited entered *all* its keys, so one waiting payment stopped every new order of its warehouse, and each of those entered forty more.

## What we changed

| change | commit | result |
| --- | --- | --- |
| a waiter enters only the lock that it is waiting for, and a grip only what has changed | 2adc1ee | alone, no gain at 3,000 a second: p99 23 s |
| together with [cheaper reruns](../internal/adjudicator/negativecache.go) | 8967ea4 | 3,000 held, with the table absent from the profile |

That is safe because a coordinator's own entries never were for safety: it checks its own keys as it stamps. Only a hold that is granted to another coordinator must be whole.

Then 12,000 a second were offered for 4 s, between loads of 3,000. These are single runs.

| change | commit | afterwards |
| --- | --- | --- |
| none | | still collapsed 22 s later, with 40003 and 57P03 |
| a woken waiter looks only at the one lock that it wanted, before it is checked | fa1e750 | the rest are served at once, and deliveries after 14 s |
| one that has a grip waits for no other grip | | alone, no better: still slow 18 s later |
| a key is searched for only from its last check, and an old span is fetched anew | 235c9bc | deliveries are normal after 12 s, and the only error is 53000 |

## What we learnt

A backlog lasts if an old request costs more than a new one. Here it did in three ways: it was woken more often, its keys were looked up in more generations of the history, and its
spans were brought up to date through more writes. None shows at a load that is held.

Deliveries still queue up during an overload, since each of their fetches waits behind all the requests in the adjudicator's mailbox. It is for admission control to keep that short.
With that in place, shortly before 5fde2bb, the same surge was over in 2 s, deliveries included (one run).
