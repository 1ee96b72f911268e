# Answers, and the bytes between sites

## The problem

Since [reads became calls](every-call.md), their answers went through the commit log. So what a `SELECT` decrypted was [on every disk](bugs/answers-are-stored-on-every-disk.md),
and readers of large rows [stalled all commits](bugs/large-answers-stall-all-commits.md). Writes did both too, and so did [the rows in requests](bugs/wide-requests-stall-all-commits.md).

All figures are of three nodes on four cores of a busy machine, with runs in turn. The stalls have 750 clients, and links of 110 Mbit/s.

## Reads

| option | |
| --- | --- |
| the adjudicator sends the answer straight to the gateway, which shows it once its frontier has reached the timestamp in that epoch | It needs a new record, a second kind of pending answer, and a reread after a cut, after a loss and for a large answer. Until an upgrade is finalized it needs the other option too. It takes the CPU of 0.3.0, which is what we measured |
| **no read is a call** | It removes a way, and needs no format. R3 is again kept in one place. The deciding thread no longer runs reads, which could take half of it |

| µs of CPU, all nodes | reads as calls | reads in sessions |
| --- | --- | --- |
| a prepared read by key, 600 clients at one node, 7,000 a second | 95, 113 | 132, 128 |
| a commit of `peak` at 8,000 a second, with only that change | 139, 141 | 153, 146 |
| the same, with all changes on this page and others of that day | 144, 140, 135, 137 | 176, 149, 161, 168 |

We chose the second at first. It costs about 25 µs for a read on a node that does little else. In `peak` a node has few reads, and its caches are cold for each: the profile gave the sessions 150 µs a read.
Nearly half of that is in the store, which must index its newest writes once anything reads them.
There is one read for ten commits, so **`peak` took 4 to 23% more CPU on this lab**. It was not run at full size. The adjudicator's time did not change by more than the noise.
So from format 12 [simple reads take the first](reads.md).

A gateway of 0.3.0 still sends reads. The adjudicator refuses them by a ruling that counts against the template, so that gateway soon makes them itself.

## The answers of writes

A function may log an access and return the secret, or an `INSERT` may store a token's hash and return the token. Such an answer must outlast its adjudicator, since the commit does.

| option | |
| --- | --- |
| send it straight to the gateway | a fail-over would leave commits without answers |
| keep `decrypt` and its like at the gateway | no list has all that may be secret |
| **encrypt it for the one process that waits for it** | 62 ns at each end (`BenchmarkAnswerCipher`, 20 bytes) |

A gateway draws a key at its start. It gives that to an adjudicator with its first request, and with those that it sends ahead. The counter is the commit's timestamp and request.
The log's checksums cover the result. Such bytes do not compress: at 8,000 commits a second, central sent each site 865 KB a second in place of 780, or **11 bytes more for each commit**, though reads have left the log.

## Large answers

An answer is large if it has 1 KiB more than its transaction writes. A call with one is sent back, and after a few of those its template stays at the gateway.
A request that has conflicted would have to take turns, at about ten commits a second. So its answer goes through the log, within [the adjudicator's window](#the-adjudicators-window).

## Wide requests

A request brings 2 KiB of the rows that it read, and more only from an allowance. A rerun finds the others as a call does.
That mended the case which a tester had found. But parameters of 30 KB still stalled others for 7.0 s, and updates of rows of 48 KB for 8.1 s. So a request of over 4 KiB waits for a window, which is sized as [that of pieces](pieces.md) is.

| the window | the slowest commit beside updates of wide rows |
| --- | --- |
| none | 8.1 s, with two new epochs |
| at least 1 MiB for each gateway, doubling | 6.6, 7.3 and 0.9 s; in the last the adjudicator moved |
| **at least 2 MiB for all gateways, doubling only up to 512 KiB, and shrinking while any link is full** | 0.28, 0.27 and 0.35 s; 0.64 s on nine nodes; 0.22 s beside the parameters |

A call counts in the window by what its template last wrote. It may write much more, which only the adjudicator sees.

Requests of megabytes wait for the same window. [Requests for locks](bugs/long-keys-stall-a-site.md) have one of their own, which they leave when their packet is acknowledged, since a wait for a row says nothing of a link.

## The adjudicator's window

A call or a rerun that logs over 16 KiB which no gateway has seen, or an answer of over 4 KiB, takes room in a window at the adjudicator. With 4 KiB for both, an eighth of TPC-C's calls were sent back. That is sized by the same code as the gateways' are, from 512 KiB.
The bytes leave it when the node's frontier has passed them. With no room a call is sent back, and a request waits in line, holding nothing, and is run again.
Each thread takes from its own share of what is free, so such calls keep their routines and their stretches. A small result costs one sum over its writes.

| 100 clients on a hot row, on free links: commits a second | answers of 6 KB | of 48 KB |
| --- | --- | --- |
| 0.3.0 | 1,250 | 1,100 |
| a fixed 4 MiB a second, and the rest take turns | 590, and hundreds get 53000 | 100, and thousands do |
| **the window** | 1,260, with no error | 980, with no error |

The first two rows are a tester's. Beside calls that write one row of 3.2 KB or thirty, the slowest commit took 5.5 to 7.1 s while only values of over 4 KiB counted, and takes 0.33 s.
The line is first come, first served. So beside a flood, another statement's wide rerun waits with it, for up to 4 s.

## Wrong guesses

- That a fixed rate would do as a backstop. It was a third of what the narrowest links carry, and far less of any others.
- That a gateway's own commits show every queue. They need only two sites, and in one run the third waited 7 s while the others saw 0.2.
- That a call with a large answer is seen by its routine. A small table of rows keeps no wide row, so the call becomes a request first. Only that way decides now.
- That a request which is undecided after a second is a measure of the queue. As the first measure, it became the promptest time, and the window doubled.
