# A stored `jsonb` stays a text, and more statements are calls

## The problem

[The batches](fair-turns.md#on-32-cores) fill the adjudicator's thread at about 20,000 a second. In a profile at 8,000, on four busy cores, reading `jsonb` was 17% of that thread and writing it 5%.
Each row's document was made from its text, in about ten allocations, so that one number in it could be read and replaced.

## The options

| option | |
| --- | --- |
| a binary form in rows | The best for large documents. It needs a migration of all stored rows. Not built |
| all of a document's parts in one allocation | One part that is kept would keep all, unseen by the limits on memory. Not built |
| a cache from texts to documents | It serves only hot rows, and all threads would share it. Not built |
| **the value stays the row's text** until something needs its parts ([jsonstored.go](../internal/sql/types/jsonstored.go)) | chosen. To show it, store it or see whether it has changed takes no document. Nor do `->`, `->>` and `jsonb_set` of one scalar, in an object of up to 1 KiB |

By `BenchmarkRerun`, as calls, once each on busy cores:

| | an edit | a batch of 200 | a drain of 200 |
| --- | --- | --- | --- |
| µs before, mean and best | 8.3, 4.6 | 1,186, 932 | 526, 372 |
| with the text kept | 8.4, 4.5 | 788, 630 | 400, 283 |
| allocations, before and after | 32, 27 | 3,883, 1,978 | 2,204, 1,959 |

A damaged text is now found when it is used, and not when its row is read. Checksums come before either.

## A shop through pgx

We sent 19 ordinary statements of a shop's schema through stock pgx, one kind at a time, at about 6,500 a second, and counted which way each took.
Three nodes had four busy cores, so about 50 of each figure's µs are idle work.

| statement | µs | its way, and why | now |
| --- | --- | --- | --- |
| a hot `UPDATE` | 89 | a call | the same |
| that with an enum's literal | 123 | a session and a rerun, since only the session knew what the label meant | a call. This led to [a bug](bugs/rerun-reads-an-old-label.md) |
| an `INSERT` with an identity | 162, or 204 after an `UPDATE` in `WITH` | the same, since a column's *default* was a label | a call |
| hot, with `replace`, `substring`, `sqrt`, `format` or `json_build_object` | 109 to 133 | a call that is given up, for want of a watchdog | a call |
| a trigger that stores `row_to_json` as `jsonb` | 113 | the same | |
| hot, with `current_setting` | 140 | a session and a rerun | the same |
| reads and writes by key | 97 to 137 | the loop | the same |
| short scans, by a prefix or an index | 126 to 176 | the session | the same |

The fast reader of `jsonb` also took only our own spacing and order of keys, so no client's parameter passed it. It now takes what libraries write.
