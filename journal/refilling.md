# Refilling a site

## The problem

Seed 1392154666 of `tidewater check --large` empties a site's disks. In five runs of five, its scans then got 57P03 after 9 s, and its large commits took over 10 s.
Status showed the links to it as full. We blamed slow copies, and pages that queued behind them. All runs below are single ones, on four cores of a busy machine.

## What it was

| build | unexpected errors | answers over 10 s | the site served after |
| --- | --- | --- | --- |
| f70286a2 | 23 | 8 | 14 s |
| pages have a stream of their own, and copies and replays are faster | 7 | 9 | 13 s |
| and news of others' queues leaves pages 256 KiB a second | 10 | 3 | 11 s |
| **and a replay waits for large commits to be moved** | 0 | 0 | 20 s |
| b4d75102, which broke no promise | 0 | 0 | 26 s |

The first three shared their cores with builds. The fourth still broke *short pauses*, before the site was emptied, while nodes of all sites found their common disk slow.
Seed 176234835 of `--aimed --large`, which had failed twice after an emptied site, also passed at b4d75102.

The site lacked no rows, and the links were not full. A profile showed [its nodes busy with unmoved large commits](bugs/replay-piles-up-links.md). They acknowledged datagrams late, which
looks like a queue. A trace of the rates showed the rest: scans left the late stores for another site, whose pages that news had cut to 8 KiB a second.
It came even from streams of commits that sent 500 bytes a second. Those under 32 KiB a second now make no such news, unless most of the site's links are full.

Pages first rose by a quarter in each round, and gave way at 40 ms of queue. On a simulated narrow link, that delayed the log by 295 ms at p99. They now rise as copies do, and give way at 20 ms.

## Copies

| option | |
| --- | --- |
| larger chunks | [tried before](returning-nodes.md#pace): they are not compressed, and nothing is sent while one is read |
| a bucket in several parts | not built: the copier does not know where to cut, and a bucket's pieces must come before its rows |
| **one request brings a train of chunks** | each chunk names the id of the next, which its sender draws. So the trains of two stores cannot be mixed |

The buckets also share what they have learnt of a request's size, and a stream keeps the rate of its best recent round through a pause. We did not time the three apart.

One node a site had 500 MB of random hexadecimal text, and west was emptied. It served 17 s after its start. At f70286a2 that took 48 s.
The stream takes about 8 s to reach the budget of 64 MiB a second. A hundred updates a second at east took 76 ms on average before, and at most 80 meanwhile.
The new store's files came to 1.8 GB as the copy ended, and 1.5 GB before the change.

## Borrowed rows

After eight round trips to another site for one table's keys, an attempt fetches the next thousand rows from there, in the direction in which it is going. The page has deletions too, so it also
answers for keys that have no row. Our first try did not, and gained nothing in the test, whose rows are mostly absent. In the simulator, 7,500 reads in a loop, half of them borrowed, take 1.3 to 4 s.
Nothing can be guessed of keys that lie far apart. Only running the transaction beside its rows would help those, and [that was given up](late-stores.md).

## The pace of a replay

An emptied node [returned half as fast](runs/checks.md) as before replays were paced. The highest pace, 400,000 writes a second, would explain that. The least is what full cores can spare, and must stay.
So the pace now goes by the square of the share, from the same least to eight times the old most. It passes the old most after a second.
With 2.5 million writes in the logs, an emptied node answered after 3.1, 4.2 and 3.6 s before, and 2.2, 2.6 and 2.4 s now, run in turn. What that costs fares at peak is not measured.
