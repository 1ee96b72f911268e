# Adjudicators on several machines

## The problem

[Each further adjudicator made the cluster slower](placement.md#how-many), and `adjudicators` was a setting that nobody could know how to set. For `peak` that
is [in the nature of the traffic](one-adjudicator.md#why-two-adjudicators-do-less-than-one). But TPC-C's warehouses share almost nothing, and reading the code showed four reasons why it
could not scale either:

1. Write-through ranges, read-ahead, batches and two shortcuts in the check were each behind a test for "there is only one".
2. Every new order reads ten rows of `item`, which lie in all ranges.
3. Every payment inserts into `history`, which has no key, and so went to a random bucket. With 2, that is 88% of the mix spanning.
4. Only a lone adjudicator could take over another's requests. Any other change of them was a cold one.

## One path for one or many

What a lone adjudicator really knew was that its history has every write stamped up to its last timestamp. That is true of any
bucket that an adjudicator owns, except while another coordinator has been granted a write there. So it counts those by bucket, and the shortcuts
ask that in place of counting adjudicators (a31cf69). A single timestamp, the least floor of all open grants, would have done for the check but not for
the cache: under load some grant is always open.

[Reruns side by side](../internal/adjudicator/speculate.go) were written at the same time, and the two together had a hole: a grant can be made in the middle of a batch, after a thread has read
the cache. We found that by reading, and no seed has (ca3ee62).

## Tables that nobody writes

| option | |
| --- | --- |
| list them in the epoch, and treat them like the schema: everyone checks, a writer locks everywhere | 15 lines, and nothing new to prove. But each change of the list pauses everyone, and a table that begins to be written costs its writers every owner until control has noticed. Not built |
| **a coordinator keeps one shared intent on the whole table** (a31cf69) | to an owner it is only a very young transaction, so there is no new message. It adapts in a local round trip. It has four ways to go wrong, each with a script |

It is off under `spread`, where taking it back would cost a writer a round trip between sites.

## Rows without a key

A hidden key is random, so the gateway draws again until it has one that the transaction's coordinator owns. To use the very bucket of the transaction's first write would
have been simpler, but one hot counter would then put a whole log table on one node's disk. With one adjudicator the first draw always does.

## Changing the ranges without a long pause

| option | |
| --- | --- |
| move buckets between running logs, by a revision | no pause, but a new protocol for the moment at which a bucket changes hands, and it cannot add a log. Idle logs kept in reserve would make every commit wait for their disks. Not built |
| **a new epoch, which any number of adjudicators inherit from any number** (1aede48) | each takes the tails of all old logs, from its own node or a neighbour. The rule for requests is the old one, with "its coordinator" for "the standby" |

A gateway cannot know the next ranges when it sends its requests ahead. So it sends them to the council's leader, who passes them to all the new adjudicators, and each takes
only its own. In the simulator the longest wait through two splits and a merge is 156 ms above the floor, so 266 at west. On real machines it is [longer](../bench/ranges.md). In the simulator, the loss of one of three paused commits for 580 to 620 ms, nearly all of it
the pings' time to notice, and for 430 to 510 once its own site's word was enough (3b2b2ba).

## The policy

[It](../internal/control/balance/balance.go) is a pure function of loads and time, which every node runs. It predicts, and then checks. A split is made only if few transactions touch two buckets, which a lone adjudicator can see
from a sample. To try and undo would also be right, but `peak` would then lose most of its capacity for seconds, just when it was saturated. What the prediction cannot see, such as
machines that are short of processors, the trial undoes.

Threads are not its business. An adjudicator wakes them batch by batch, so its own thread is saturated only when they no longer help.

## Where each kind wins

[The runs](../bench/ranges.md) are of TPC-C on 200 warehouses, and [those of threads](../bench/threads.md) were made on like machines.

| traffic | one thread | four threads | four machines |
| --- | --- | --- | --- |
| TPC-C, commits a second at the limit | 8,200 to 11,000 | 11,700 to 14,000 | about 24,000 |
| `tiered` | 70,000 | about 250,000, on later code and other machines | not run: nine in ten of `peak`'s transactions touch several buckets, and two thirds spanned four ranges |

Threads share only the reruns, and need no message, so they suit traffic whose hot rows are everybody's. Machines share the decoding, the history and the log too, and suit traffic that falls apart by key.
They cost a log each, about 0.6 cores in a lab of twelve, and have no standby. So control tries threads first.

## What we guessed wrong

- **That the load two seconds after a change says something about the new ranges.** It is the old backlog, on empty caches. On real machines control went from one adjudicator to eight in 11 s, and changed seven times in 40.
  Three things were wrong (c27ce12). A split that had paid could be followed by another at once; now the whole trial is waited out. Only a node that had itself wished to undo a split barred the next, so a new leader split again. And admission control took every new epoch for a
  fail-over, and let the backlog in, just when the adjudicators were saturated. It is calmer now, and still not right: it tries eight when an even division among four would do, and after undoing that it waits half a minute to move a bound (deabacd).
- **That the work of a bucket is its own.** It is measured in its adjudicator's time, so a slow machine's buckets look heavy. We take that to be why an undone split left one adjudicator full and two half idle, and a model
  of it does the same. A split is now undone to the ranges that it began with (bd9a3b2). And a machine that lost its processors for two seconds had a bound moved, three times in a run at 60% load. Saturation must now last for 8 s first, which has not been tried on real machines.
- **That the index of intents costs nothing to those who need none.** With several adjudicators it is never empty, and in an overloaded lone one searching it took two fifths of the thread. A Bloom filter now comes first (7d165e3).
- **That the policy worked, since its tests and the simulator passed.** Both make the load up. In a lab whose adjudicator we had slowed on purpose, TPC-C stayed at 100% busy for a minute and was never split: with one adjudicator
  hidden keys go to any bucket, so every payment looked as if it would span. Requests now say which keys were placed, and a test on real processes looks at the figure.
  After that (d8eab31) the same lab, offered 1,300 a second where one held 530, went to two adjudicators after 3 s and to four after 7, moved a bound once, and merged within 4 s of `peak`'s beginning.
- **That the share of transactions that span is the sign to merge.** That run showed 45% for TPC-C just after a split, while the backlog was older than the table intents, and only 65% for `peak` on four ranges, which
  would be 43% on two. So one would have been merged wrongly, and the other not at all. Both rules now go by the share that touches several buckets.
- **That a move is harmless at any time.** With a build that changed its ranges every 2.6 s, `tidewater check` (seed 173, on a host with three times more load than cores) broke no promise of safety, but three pauses passed 2 s. One move had been
  made by a steward that was stuttering, and took the adjudicators to another site as well. Ranges now change only after three seconds without news of a fault (ca3ee62).
