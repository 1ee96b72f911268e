# Nothing in the order is large

## The problem

A commit was one entry of the log, whatever its size, and was checked and applied in one step. 100,000 rows with 14 indexes stopped all fares for 2.4 to 2.6 s. So a transaction
was limited to 400,000 keys, and a plain `pg_dump | psql` of a million rows failed. *Preloads* hid the time on the links, by a side path through four packages, and left five bugs open.

## The design

| question | chosen | what lost, and why |
| --- | --- | --- |
| how a piece travels | as an ordinary commit, of ordinary rows of a table that nobody reads | a new kind of entry. Checkpoints, trimming, restarts, replays and copies would each have needed a rule for it |
| what such a row is | 8 KiB of sorted writes to one table in one bucket, under its last key | a row for each write: logs, feeds and stores would do all their work twice |
| when pieces are sent | at the commit, from a sorted scratch file | while statements run. That would overlap the two phases, but savepoints, rewritten keys and a new epoch would all reach the stores |
| how they become visible | the link is listed in the store's checkpoint, and snapshots lay the pieces over their rows until a background job has moved them | linking a sorted run into the LSM copies nothing. But each row carries its version, which is not known until the link, and a bucket's copy would have to bring unlinked runs along |
| the check | each piece against the stores and the history as it comes; every later write against eight bytes for each staged key | whole tables, which is far simpler, and never lets a `COPY` into the fares' own table commit |
| the table of rows | staged keys go into the filters at once, and their records are void from the link on | dropping the table's rows would leave calls cold after each load of 40,000 cards |
| a new epoch | the gateway sends all pieces again | handing stages over needs all of them in the successor's tail |
| flow control | one window for each gateway, by the delay of the pieces' own commits | a fixed window is either seconds of a narrow link, or a few MB a second on a wide one |
| several adjudicators | the commit goes whole, with the old limits | intents on a stage would be a second protocol, for a placement that is not the default |

None of the losers was built.

## What it costs

- A commit of over 1 MiB or 32,768 keys takes at least two round trips, and a few more while its gateway's window opens. It is never run again at the adjudicator.
- Each store writes its rows twice. Reads of its tables wait until the layer that ends in the link has been written.
- The change feed shows its rows by table, bucket and key, and not in the order in which they were written.
- Under `spread` a large commit has lost its preload, so its bytes delay others on one more hop.
