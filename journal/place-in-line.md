# What a retry is owed

## The problem

A client that retries after 40001 is promised a win within five tries, so its keys are reserved for it. That collides with three other things: the 10 s in which
every request is answered, the other statements that a client sends between two tries, and schema changes. Each time a test from outside found it.

## The choices

| it collides with | how we knew | rejected | chosen | the price |
| --- | --- | --- | --- | --- |
| no request waits over 10 s | four waits of 8 s make 32 s, so a longer line breaks one promise. 60 clients that think for half a second needed up to eight tries | the fourth try waits for its turn however long that takes. The simulator's check of the 10 s then failed, rightly, and we kept the check | a retry's first statement waits in line too | the promise holds only for a line of about a minute |
| a `SELECT 1`, as pools send, or `tidewater.outcome`, between two tries | it used up the reservation, and on a row with one-message writers the client lost 11 tries of 11 | the retry is simply the connection's next transaction | its place is set aside for a transaction that is read-only or comes in one message, and given up only if that one writes (7a2b297) | a client which gives up and then only reads leaves its keys reserved until the lease ends, half a second or a little more |
| a client that sleeps between tries | one that slept for over a second never won | a longer lease, which would let one slow client stop a hot row for seconds | from its third try on it renews its reservation when it wakes | one more round trip |
| schema changes | below | | a table's definition is reserved only so that a schema change cannot cost a client its fifth try, so it is left out until that try (4bac3bf) | a client has no try to spare if two schema changes of its table abort two tries running |

With the last, builds of an index on 14,000 rows beside the check's clients took 0.9 to 1.6 s, and 2.4 to 4.4 s before: five and four builds, in one run of each.

## What we guessed wrong

That slow disks had made a `CREATE INDEX` take 11.3 s, once in 30 minutes of faults under `spread` (3fefd4c). So we [cut a build to three commits](online-indexes.md#as-few-round-trips-as-can-be).
The next such run had builds of 10.8 and 12.7 s (9a31090), one of them with no fault in force but an absent node. Only then did we trace the steps: filling took under
a second, and publishing, a commit of six keys, took up to 3.1 s. It was waiting for a moment in which no client's reservation included the table's definition. And while a
schema change waited, every new reservation came to include it.
