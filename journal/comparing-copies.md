# Comparing copies

## The problem

One balance was changed in a stopped node's store, with valid checksums, as a bug or bad memory would. Status said healthy, a debit at that site committed, and all sites then had the wrong value.
Since then we have come to keep [our own files](sorted-runs.md), and [rows in memory](table-of-rows.md) that calls believe with no check. Nothing held any copy against another.

## The options

None of those that lost was built, so they have no figures.

| question | chosen | what lost, and why |
| --- | --- | --- |
| how to compare | read a MiB at each store, as of one timestamp, and send a digest | a running sum of the writes never looks at what is on disk. Stores' files differ, so their checksums cannot be compared |
| who leads | the first member that serves. All nodes keep its progress | if each node checked its own rows, six copies would be read six times |
| the background's timestamp | a new one for each page | one for a pass would pin a snapshot for days |
| a clear majority | over half of the copies that should exist, in two sites | counting only those that answer lets two of six rule. A site's two copies are often made from each other |
| what an odd store withholds | the ranges that were outvoted, like bad blocks | if it withheld a bucket, three stores with one wrong row each could leave nobody to copy it from |
| where its other rows come from | itself | other stores may have wrong rows that the pass has yet to reach, and each copy of one is another vote for it |
| how it is mended | [replaced](damage.md), which exists and keeps the old files | writing the row in place is far cheaper, but destroys the evidence, and older layers would go on serving it |
| a table of rows | has no vote, and is dropped whole [R12] | it may have the row from any store |

Whenever a store is outvoted, all tables of rows and the gateways' caches are dropped too, since they may have read from it. That goes by a count in its status, so no lost message can prevent it.

## What would have raised false alarms

- **Tombstones** go at each store's own pace. They are not compared, but they count against a page's budget, so pages can end in different places. The leader then asks again up to the least end.
- **Names** go by each store's running time. Old ones stay out of digests, and a store that lacks a name has no vote on it. So a lost name is not found.
- **A dropped table's** rows are deleted by each store in its own time, and stay in memory until they are evicted. A difference counts only once the stores say that its table was not dropped by then.
- **A filter** was never shown the keys that were deleted before its scan. So it is held only against a timestamp after its last page.
- **A deposed adjudicator's** table has void commits. It is compared only up to its epoch's cut.

## What it costs

One lab of six nodes with a million cards and six copies, on four cores that had other work too. Each figure is from one run.

| | time | CPU of all nodes, beyond their idling |
| --- | --- | --- |
| the stores, in the background | about 12 s, at 86,000 rows a second | 0.17 cores, or 2 µs a row for all six copies |
| `tidewater verify`, with two million rows in memory | 15 s | about 6 s |

Rows in memory are paced, since they take the adjudicator's thread. At first they were not, and a leader beside the adjudicator would have asked for them back to back.

## What is left

- It finds a wrong row after the fact. A transaction that reads one first, and writes it back, still makes all copies agree on the wrong value. Only a check on the way of the commit could stop that.
- One wrong row costs a rewrite of the whole store, and a cold adjudicator. A store withholds at most 16,384 ranges at a time.
- A store that is filled from nothing, or around a bad block, copies a wrong row that has yet to be found. It is [no witness](bugs/copy-of-a-wrong-row-outvotes-the-right-one.md), so with three copies that row is left to the operator.
- A range in quarantine waits for another copy for ever. If all others are lost meanwhile, only [dropping its table](bugs/outvoted-rows-outlast-their-table.md) releases it.
- Versions are not compared, nor is an index held against its table.
- The pages go through the cache of blocks. What that costs at peak was not measured, and nothing was run at terabytes.
