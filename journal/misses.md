# Cheap misses, and warming by the rows in use

## The problem

Every good figure was of a warm table of rows and of rising ids. A cold call took 1.8 times the deciding thread of a warm one. A new heir rebuilt its filter from every entry ever made, which is hours after a day of peak,
and loaded rows at a fixed half a million a second. Random keys had not been measured, so `uuids`, a variant of `peak` that only d5e55d8c has, came first.

## What a miss must cost

These are estimates, at 100 ns for a read that misses the processor's cache and a tenth of that when many are taken together.

| | roofline | measured |
| --- | --- | --- |
| the deciding thread: route the key, code it both ways, put the row in the table, evict another | 0.4 µs | 2.6 µs before. 1.6 of the core, beside its helpers, after the first step below |
| a store, for a key that has no row: a line of each run's filter | 0.3 µs | 1.6 |
| a store, for a row: that, and 4 KiB from the kernel's cache with its checksum | 2 µs | 4.4 |

The stores' figures are from a lab at 150,000 a second with 3 million cards. They are 2 and 5% of a commit. **So the stores were never the limit, and the gateway need not bring rows along. The deciding thread is.**
Stores already said "absent" from their filters, with no read of a block.

## A miss on the deciding thread

| step | its own gain |
| --- | --- |
| A store is chosen once for all buckets that lie alike. A fetch's memory is used again, and its rows' cache misses are taken together. A table that is full pays for no scan | with a table of a tenth of the cards, 122,000 a second became 148,000, in one run each on a quiet machine |
| The thread that lists a call notes what it lacks. The core had looked each key up again, in another processor's cache | those look-ups were 0.9 µs of the core. Not timed by itself |
| A call whose rows have come is not listed and warmed again, on one thread | that was 1.2 of the 3.5 µs that a miss added to 7.7, in a profile on a busy machine. Not timed by itself |

**Sorted batches in the stores lost.** Each run was probed for 64 keys together, in three steps with prefetching. `BenchmarkPeak -cards 5000000`, once on a busy machine, gave 4.9 µs for an absent key against 5.0, and 10.6 for a row against 12.4.
The commit "Read a batch of keys in order, one run after another" has it, and the next takes it out. With 8 million cards an absent key took 21 µs, mostly in filters that were not screened together. That happens beyond 32 runs.

**The valve stays.** A miss still costs the thread as much as several rows that it has. Gateways would otherwise send it reads of a cold table until it was full.

## Outlines in the stores

An outline is at most 4,096 ranges of whole keys, and as many of what follows their first column ([base/outline](../internal/base/outline/outline.go)). When there are too many, the narrowest gaps are closed.
Each file that a merge writes has one for each table. A store answers with the union of its files', and adds the keys of its young files and of its last second. A filter then needs Bloom layers only for the keys since it began.

| question | chosen | what lost, and why |
| --- | --- | --- |
| where it is kept | with each file | one for each table, kept up as rows arrive, would have to follow copies, large commits and replacements too. A file's is right however its rows came |
| its form | sorted ranges, for files and filters alike | the filters' zone maps were hash tables, which cannot answer for a prefix. They are deleted |
| random keys | still scanned, if they fit in half of the filters' memory, and only for misses that the outline leaves | with no scan at all, a small table of uuids would miss for ever |
| scanning again | costs the misses 16 times as much, and doubles | the hourly rescan is gone |
| files of format 10 | read once, half a million rows for each request | to rewrite them would cost far more |

Five planted bugs in this are each caught by random seeds, within the first 42 for four of them, and by the runs' shadow for the fifth.

## Rows in bulk

A page is one block of bytes, read past the store's cache. Eight are under way. The thread takes them in three quarters of the time that its other work leaves, times [the budget's share](background-work.md).
On a busy machine a row took a store 165 ns, and the table 250. A scan that is past its middle is ended whether or not misses pay for it, so *warm* means that it has.

## At peak

Nine nodes on 32 cores, at 150,000 a second with 3 million cards, in single audited runs of 10 to 12 s. `--row-memory-mib 26` holds about a tenth of the cards. For random keys the filters were switched off, so that every fare asks a store.

| | warm | a tenth | `uuids` | both |
| --- | --- | --- | --- | --- |
| before, on a quiet host | on target, 95 µs | 122,000, 117 µs | | |
| after the first step, on a quiet host | | 148,000, 110 µs, p99 270 ms | 149,000, 108 µs, p99 270 ms | 138,000, 110 µs |
| with rounds and fused programs, before the third step, on a busy host | held, 89 µs | 128,000, 100 µs | 155,000, 84 µs, p99 1.3 s | |
| with the third step and other changes, on a quiet host | | **held**, 105 µs, p99 124 ms | **held**, 93 µs, p99 60 ms | |

Those p99 are above the floor. **The aim of 1.5 times the CPU is met, at about 1.2. But no run with misses was on target.** In the earlier ones the adjudicator's own thread was full.

With 60 million cards at 150,000 a second, once each and with no audit:

| | |
| --- | --- |
| the adjudicator is killed, and its successor's table is empty (`--shortcuts heirs=off`) | The rate was back in 2 s. East's p99 was 430 to 570 ms for 5 s, and then 113 to 206, beside a floor of 70, with 140,000 to 200,000 misses a second. The command then ended with an error, which we did not keep |
| an heir is restarted | Commits did not notice |
| how fast either table filled | **About 400,000 rows a second, which makes two and a half minutes. The aim of 30 s is missed.** That is about what the budget's least share allows, so we suspect that it stayed there. We did not read it |

With 500,000 cards at 50,000 a second, after a start of all nodes, the adjudicator's misses ended within 3 s and its heirs were warm in 3 to 4. That was so with 3 million old entries and with 30 million, in one audited run each (`WARMTH=1 bench/old`).

## Why tables filled slowly

On nine machines of four cores, at peak with 60 million cards, all nodes had just been restarted. The heirs loaded 500,000 to 700,000 rows a second, at a share of the budget that swung about three eighths.
**The adjudicator loaded 60,000,** and so [would have stayed cold for a quarter of an hour](bugs/full-adjudicator-stays-cold.md). Its floor of a sixteenth of the thread was multiplied by the budget's, of an eighth.

Its scans now ignore the budget, and keep an eighth of the thread. A row takes 0.2 µs, so that is about 100 s. By arithmetic from that run, the commits that are lost until it is warm are 19 million with the old floor,
3.2 with an eighth, 2.7 with a quarter and 2.4 with a half. We took the least of those that are alike, since a larger one would put behind an adjudicator that can just carry its misses.

An heir stays under the budget. On 32 cores of a very busy host, where the share stayed at its least, a restarted heir loaded 370,000 rows a second. With the share held at a half it loaded 750,000, and at all of it 1.1 million.
So no floor would give the 2 million that 30 s ask for.

## Wrong guesses

- That a key's bucket shows where its first column ends. One other part in 256 has the same hash, and each such false tail took a range, until the true ones were joined. Those keys now go by what the others have shown.
- That closing only as many gaps as needed is best. Counters skip, so thousands of ranges stayed, and searching them took 5% of the deciding thread.
- That 256 ranges a file would do. They tell only 190 senders apart.
- That a thread should stay on the watch for misses from one batch to the next. A call that is not run learns only of its listed keys, so calls whose keys rise took one more fetch.

## What is left

- A miss is still paid on the deciding thread, which has little to spare at peak.
- A store's filters take 10 bits a key. Once they outgrow its cache, each absent key reads a filter of each run from the files. That was not measured.
- Outlines add to each row that a merge writes: 57 ns in `BenchmarkAdd`, with keys in no order on a busy machine. Their share of a merge was not measured.
