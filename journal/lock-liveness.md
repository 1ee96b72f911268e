# What a million seeds found in the wait queue

## The problem

At 16128fe, 38 of 1,024,000 seeds failed with no fault at all. None gave a wrong answer. We traced every change of state in the queue for each, and
they came to four rules that were wrong. All are mended in e8a2a3d, each with a script that fails without its fix.

| seeds | what happened | the rule now |
| --- | --- | --- |
| 20, such as 1378540 | nothing ended for 5 s. A request was resting, for up to 14 s, for the sake of writers who had all gone | a rest ends when its keys have not been written for 0.5 s |
| 12, such as 1096028 | a table was given to one adjudicator. In the new epoch a writer from a near site was decided 10 to 90 ms before the far holder's gateway had reasserted its reservation | the last home passes its reservations on |
| 5, such as 1329948 | a client gave up after a 40001 and began another transaction. That was given the old one's rows, asked for its own, and was the victim of a deadlock | a first statement has shown nothing, so it lets go of all and asks again |
| 1002635 | the retry had reserved a row for writing one column. Its `FOR UPDATE` took that for the whole row, and its commit met a reader of another column | only a reservation of the whole row covers a `FOR UPDATE` |

Reading for their like found two more. A first statement that needs a second request for more rows now renews the leases of those that it has. And a request that holds nothing, and is
in a cycle only because it is older, is passed and not aborted.

## Reservations in a hand-off

| option | against it |
| --- | --- |
| hold all commits until every gateway has reasserted | every hand-off would pause for the round trip to the farthest site |
| put grants in the commit log | the surest, but a new adjudicator need not have the old log, and a client at home would wait for durability |
| each adjudicator keeps its own across epochs | enough for these twelve seeds, but not for a drain or a split, where the process changes |
| **the last home sends them to the new adjudicators, which wait for that** | the wait |

Only the last was built. It first waited whenever the old home seemed alive. In the simulator that took a fail-over to the standby to 380 ms above the floor, against a limit of 170, since
a machine that was paused is replaced before anyone counts it as quiet. And a planned move between sites went to 216 ms, against 190. So the council now says whether
an epoch is a fail-over, and a lone adjudicator that moves between sites is waited for only if it has lately been asked for a reservation. The first reservation after a minute without any can still be lost there.

## A rerun at another adjudicator

Two seeds of a later million (4206820 and 4555584 at 0cffcf7) gave 40001 to a client that had locked first. Reservations in an unsplit table are not copied, since all that touches
the table goes to home. But a first attempt that declined had not touched it, and its rerun at another adjudicator wrote the row. Such a rerun now goes back to its gateway (48ed462), and a forwarded
attempt, which has shown nothing yet, goes to home. To copy every reservation would have cost each turn a round trip.

## A commit of several rows

`tidewater check` saw one wait 2 s with no fault. Requests that read what the next one writes are granted one after another, and a commit waited for all that had come before it.
Letting commits always go first would starve a `FOR UPDATE` of the busiest account, for which some fare is always waiting on a reserved card. So only a commit that meets a *second*
reservation gets a head start, of 2 s. Behind two chains of twelve it now waits for two round trips, and not twelve. The copies at other adjudicators give none, or two of those could wait for each other.

That was not all. With a node killed, under `spread`, one-message transactions still waited 2.4 to 4.8 s. Logging each of their steps showed that those had been sent back to their
gateways, by a schema change or for a name that was taken, and had then queued for a reservation behind all the interactive retries that the fault had caused. They now count as 5 s older.
To put them first outright would let a stream of them starve a client that is promised a win. With the same seed the longest wait fell from 2.9 s to 1.9, of which 0.7 is the fail-over: one run each, on a busy machine.

A client could also keep a commit out by locking its rows one at a time, each with a new lease. It now passes those who wait for it for only 2 s.

## What we guessed wrong

- **That a debt is owed whether or not anyone collects.** With the writers at work the difference never shows, and all our benchmarks kept them at work.
- **That a hand-off is a fault.** The first journal entry lists the writer who gets ahead as a cost. The contract allows it only for a fault, and most hand-offs have none.
