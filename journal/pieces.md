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
| parents of foreign keys | beyond 131,072, the load relies only on their table having no deletion | a read of the whole table, as for any other reads that are too many. 600,000 rows beside fares got 54000 after 58 s |
| several adjudicators | the commit goes whole, with the old limits | intents on a stage would be a second protocol, for a placement that is not the default |

None of the losers was built.

## What each step gained

A `COPY` of rows of about 40 bytes, with a primary key and one index. Three nodes and the client shared four cores of a busy machine, and each figure is one run.

| step | rows | µs a row to run it | to stage it | rows a second |
| --- | --- | --- | --- | --- |
| the first that worked | 10 million | not measured | not measured | 129,000 |
| no hash index until the first look-up, one look at the table's end, and no use of the gateway's cache; not measured apart | 5 million | 2.2 | 3.8 | 163,000 |
| a window that goes by each round's mean delay, and not by each piece's | 5 million | 1.7 | 3.0 | 208,000 |

The second step did not touch the running, so its 2.2 against 1.7 shows the noise. Keys in a piece have since come to share their beginnings, which was not measured.
**The aim of 300,000 has not been shown.** The window stayed at 1 to 5 MB, because the full cores delayed all commits by about 50 ms, which is what it yields to. No free machine was tried.
In the first run the gateway's process reached 780 MB and the adjudicator's 1.4 GB, each with 512 MiB of cache.

Beside fares at 3,000 a second on the same four cores, 1.5 million rows went into the fares' own table in 8.2 s. Of every third second, the worst had a p99 of 420 ms, against 90 to 130 ms without the load.

A plain dump of 10 million rows went back in through `psql` in 263 s, of which the `COPY` took 50 and the online build of the primary key 213.

`tidewater check --large` ran three times on nine nodes and those four cores, and saw no wrong answer of the database. The first run had a slip in the check itself, and the 5.3 s below. The second passed.
The third (seed 317235320, `--faults kill-node,kill-site,cut-site`) failed on a request of 7.1 s. That was the check's reader of the change feed, at a node that had just restarted,
and had eight seconds of large commits to fetch. It had begun before the fault that was blamed. Why it took so long was not found out.

## What we guessed wrong

- That a copy could pass over the pieces of a stage that had ended, and ask again. Under steady loads each chunk had newer ones, and the copy never got beyond them.
- That a piece's fragments are always there. A store that gains a bucket between two of them has only the later ones, and took that for damage.
- That fragments reach the log in order. One that is sent again is overtaken by its piece.
- That any scan may as well wait for a link to be written. Beside one full disk, a contended request then took 5.3 s, and 0.5 s once only scans of the link's tables waited.

## Slow syncs and far logs

The window [took uneven syncs for its own queue](bugs/uneven-syncs-close-the-window-of-pieces.md).

| option | |
| --- | --- |
| keep room for twice what has just committed together, since a queue lets pieces out one by one | built, and wrong: pieces that are sent together share a packet and a log entry. A site behind a narrow link fell 12 s behind in the simulator |
| learn the noise from the pieces' own times | other gateways' queues look like noise, so each would allow for the others'. Not built |
| **allow for the syncs that the voters have timed themselves, up to a window of 1 MiB** | with syncs of 0 to 200 ms, six commits of 1.2 MB took 0.9 to 2.1 s each, against 1.1 s and then 5.0 to 6.3 s. One run of each, on a busy machine |

The feed [was slow at an emptied site](bugs/feed-fetches-pieces-one-commit-at-a-time.md), and its answers got a stream of their own. We tried to make that a quicker one too (`trials/quick-answers`): it opened at 4 MiB a second,
and gave way at 25 ms of queue. Two of those, on a simulated link that commits filled to two thirds, kept the commits waiting for 2.4 s. So it yields, as copies do.

## What it costs

- A commit of over 1 MiB or 32,768 keys takes at least two round trips, and a few more while its gateway's window opens. It is never run again at the adjudicator.
- Each store writes its rows twice. Reads of its tables wait until the layer that ends in the link has been written.
- The change feed shows its rows by table, bucket and key, and not in the order in which they were written.
- Under `spread` a large commit has lost its preload, so its bytes delay others on one more hop.
- For a minute or so, a node's disk holds about five times the commit: in the log, as pieces and as rows, and while those are merged.
- A store needs a piece to read any row near that piece's. So it [fetches a bad piece](bugs/bad-pieces-block-repair.md) from another store. To merge chunks that each lack one link was thought of,
  and would bring back a row whose tombstone has expired at one of their stores.
- Reads are not staged. A transaction's own request may still have 262,144 keys that it has only read.
