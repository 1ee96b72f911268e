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
| A call that lacked a listed key was set aside after its waves, and later ran with none | replaced by the next row. Its lines had left the cache by then, so it paid for them twice |
| **Calls are screened** ([screen.go](../internal/adjudicator/screen.go)): only the listed keys that have been missing are looked up, and a call that lacks one is run once, when it has come. A fetched row takes one probe | in `BenchmarkMisses`, side by side, a cold call's best turn took 3.2 µs where it had taken 4.1, beside 2.2 when warm. So **what a miss adds fell from 1.9 µs to 1.0** |
| Under load a fetch gathers calls for up to 2 ms | in labs at 20,000 a second, sending fell from 1.2 µs a commit to 0.7 at most, in one profile each |
| An eviction takes both lines of its slot together | from 5.9% of a cold thread to 4.8. A loop with no branch had gained nothing alone |
| A filter's layers grow sixteenfold up to 8 MiB, so a large one has seven and not nine | 12% of a look-up and an insert, warm too, in `BenchmarkFilter` twice side by side. A table of 0.2 to 1.4 million new keys has 6 MiB more |

Only a run in vain pays for screening, and only if all that it missed was listed. So a key that is listed and never read cannot keep calls waiting, and calls whose keys rise take no more fetches than before.
Of what is left, a quarter is the second listing, a quarter the row's place and the eviction, and the rest the look-up, the set of wanted keys and the stores' client. To encode a fetch took 0.15 µs a call on a busy machine, so no other goroutine was given it.

**Sorted batches in the stores lost.** Each run was probed for 64 keys together, in three steps with prefetching. `BenchmarkPeak -cards 5000000`, once on a busy machine, gave 4.9 µs for an absent key against 5.0, and 10.6 for a row against 12.4.
The commit "Read a batch of keys in order, one run after another" has it, and the next takes it out. With 8 million cards an absent key took 21 µs, mostly in filters that were not screened together. That happens beyond 32 runs.

**They lost again,** with 32 keys taken together through every step, from the summaries to the blocks' restarts, in 230 lines. Taking turns in one process, a row took 5.8 µs against 7.2 with 1.5 million cards, and 7.7 against 8.8 with 5 million.
Taking turns in a lab's nodes, both ways took the same. Misses seem hardly to overlap on these virtual machines, probably since each also walks two levels of page tables.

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
A scan that is past its middle is ended whether or not misses pay for it, so *warm* means that it has.

| step | its own gain |
| --- | --- |
| A new row takes one probe, where it took three, and the table's room is looked at once for each segment | 116 ns a row against 167 in `BenchmarkPreload`, once on a quiet machine |
| A turn takes all the pages that have fallen due. It took one, and a thread that is behind has turns of up to 10 ms, which allows 400,000 rows a second | not timed by itself |
| both, and a page is unpacked with no Codec | a million rows a second where there were 500,000 (`bench/warmth`, once each, with a million cards and all nine nodes on four busy cores) |

| tried | why it was left out |
| --- | --- |
| prefetching the slot of the 16th row ahead, or warming 32 rows at a time | no gain in six and four pairs. The prefetch waits as long as the load did |
| an index that grows at half full | 12% of a row's time, for up to twice the index's memory |

## At peak

Nine nodes on 32 cores, at 150,000 a second with 3 million cards, in single audited runs of 10 to 12 s. `--row-memory-mib 26` holds about a tenth of the cards. For random keys the filters were switched off, so that every fare asks a store.

| | warm | a tenth | `uuids` | both |
| --- | --- | --- | --- | --- |
| before, on a quiet host | on target, 95 µs | 122,000, 117 µs | | |
| after the first step, on a quiet host | | 148,000, 110 µs, p99 270 ms | 149,000, 108 µs, p99 270 ms | 138,000, 110 µs |
| with rounds and fused programs, before the third step, on a busy host | held, 89 µs | 128,000, 100 µs | 155,000, 84 µs, p99 1.3 s | |
| with the third step and other changes, on a quiet host | | **held**, 105 µs, p99 124 ms | **held**, 93 µs, p99 60 ms | |

Those p99 are above the floor. **The aim of 1.5 times the CPU is met, at about 1.2. But no run with misses was on target.** In the earlier ones the adjudicator's own thread was full.

With screening, two runs each in turn with 63ebde95 gave these. The later tree also answered reads outside the log. In both, most calls ran in [rounds](rounds.md).

| a tenth | committed | µs a commit | of which the adjudicator, and the stores' reads | worst p99 above the floor |
| --- | --- | --- | --- | --- |
| before | 146,000 on a busy host; held | 115; 111 | 12.5, 9.2; 10.9, 8.7 | 1,183; 59 |
| after | held; held | 104; 105 | 9.4, 7.7; 8.3, 8.1 | 53; 60 |

**So it is held, and still not on target.** Nor was 63ebde95 when warm, at 98 µs.

With 60 million cards at 150,000 a second, before screening and the cheaper rows, once each and with no audit:

| | |
| --- | --- |
| the adjudicator is killed, and its successor's table is empty (`--shortcuts heirs=off`) | The rate was back in 2 s. East's p99 was 430 to 570 ms for 5 s, and then 113 to 206, beside a floor of 70, with 140,000 to 200,000 misses a second. The command then ended with an error, which we did not keep |
| an heir is restarted | Commits did not notice |
| how fast either table filled | **About 400,000 rows a second, which makes two and a half minutes. The aim of 30 s is missed.** That is about what the budget's least share allows, so we suspect that it stayed there. We did not read it |

With 500,000 cards at 50,000 a second, after a start of all nodes, the adjudicator's misses ended within 3 s and its heirs were warm in 3 to 4. That was so with 3 million old entries and with 30 million, in one audited run each.

## Why tables filled slowly

On nine machines of four cores, at peak with 60 million cards, all nodes had just been restarted. The heirs loaded 500,000 to 700,000 rows a second, at a share of the budget that swung about three eighths.
**The adjudicator loaded 60,000,** and so [would have stayed cold for a quarter of an hour](bugs/full-adjudicator-stays-cold.md). Its floor of a sixteenth of the thread was multiplied by the budget's, of an eighth.

Its scans now ignore the budget, and keep an eighth of the thread. A row takes 0.2 µs, so that is about 100 s. By arithmetic from that run, the commits that are lost until it is warm are 19 million with the old floor,
3.2 with an eighth, 2.7 with a quarter and 2.4 with a half. We took the least of those that are alike, since a larger one would put behind an adjudicator that can just carry its misses.

An heir stays under the budget. On 32 cores of a very busy host, where the share stayed at its least, a restarted heir loaded 370,000 rows a second. With the share held at a half it loaded 750,000, and at all of it 1.1 million.
So no floor would give the 2 million that 30 s ask for.

## Wrong guesses

- That a call whose rows have just come needs no warming.
- That a key's bucket shows where its first column ends. One other part in 256 has the same hash, and each such false tail took a range, until the true ones were joined. Those keys now go by what the others have shown.
- That closing only as many gaps as needed is best. Counters skip, so thousands of ranges stayed, and searching them took 5% of the deciding thread.
- That 256 ranges a file would do. They tell only 190 senders apart.
- That a thread should stay on the watch for misses from one batch to the next. A call that is not run learns only of its listed keys, so calls whose keys rise took one more fetch.

## What is left

- A miss still takes the deciding thread 1 µs, and the stores' reads take 8 µs a commit, of which 2 are in their layers in memory.
- **To warm 60 million rows in 30 s is probably still missed, and was not measured.** A row takes the thread 0.12 µs, mostly in waiting for its slot. That is 7 s of the thread: 30 s at a quarter of it, and a minute at its floor of an eighth.
  Only rows that another thread indexes, beside the table, would take much less.
- A store's filters take 10 bits a key. Once they outgrow its cache, each absent key reads a filter of each run from the files. That was not measured.
- Outlines add to each row that a merge writes: 57 ns in `BenchmarkAdd`, with keys in no order on a busy machine. Their share of a merge was not measured.
