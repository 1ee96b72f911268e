# Applications that are not Ferrolink

## The problem

Nearly all our measurements were of one schema. So we wrote others, and sent them through `pgbench` from 40 clients a site to a lab of nine
nodes: orders, payments and deliveries in the manner of TPC-C, as functions and as pipelines; counters by `ON CONFLICT`; sign-ups under a
unique index; a leader board; and two queues. Most took one round trip. These did not, or cost too much.

## What we found

CPU is that of all nine nodes, idle work included, for each transaction at up to 1,400 a second; a read by key cost 0.66 ms so. The runs
took 3 s each, alternately, on a shared machine.

| | cause | change | before | after |
| --- | --- | --- | --- | --- |
| the top ten by an index; CPU in ms | a seek in each of 256 buckets | a store's snapshot remembers the pages of wide scans (eafd002) | 2.0, 2.0, 1.8 | 0.82, 0.73, 0.71 |
| taking the lowest key of a table; CPU in ms | the same | the same | 6.8, 7.6, 8.9 | 1.9, 1.7, 1.8 |
| ten consecutive ids; CPU in ms | the same | a short range of integers or dates names its buckets (432b817) | 1.7, 1.6, 1.6 | 0.84, 0.85, 0.84 |
| taking a job by an index; median at east in ms | each rerun fetched its row, and kept the queue meanwhile | the next rows are [fetched ahead](../internal/adjudicator/readahead.go) (45860c6) | 83, 124, 390 | 86, 83, 88 |

The queue looked healthy in the first run, because its rows were new and the adjudicator still remembered them.

`pgbench -M prepared` did 74 pipelines in 4 s. It prepares each statement on each connection and waits for the answer, which took a round
trip. A lone `Parse` tells the client nothing but that the statement compiles, so it is now answered within the site, and the statement
is described at its first use. The same run then did 5,460. An error is still confirmed on a fresh snapshot, and so is any description.

`SKIP LOCKED` was refused, though every queue's library sends it. No row was ever locked then, so we took it for `FOR UPDATE`. It [now skips](skip-locked.md).

## What is left

- A scan across first columns that is neither repeated nor short, such as paging by a text key, still seeks in every bucket.
- Only a lone adjudicator fetches ahead, since only it keeps windows.
- A delivery, whose reads depend on each other, has a median wait 40 to 55 ms over that of a plain write.
- `pgbench`'s own `tpcb-like` is interactive, and on two branches it takes turns: 30 clients waited about 2 s each.
