# A store that is damaged while it serves

Since then a damaged store is [kept until its replacement is on disk](bugs/bad-blocks-erase-every-copy.md), and files are scrubbed.

## The problem

A 30-minute check failed at 3fefd4c. A node came back from `corrupt-file` and served, met the bad block some seconds later,
and restarted itself on an empty store. Its clients saw 146 broken or refused connections.

| option | |
| --- | --- |
| read every block before serving | makes every start as slow as the disk is large, and misses what rots later |
| restart the cores, and keep the sockets | open transactions and requests in flight are lost, and a new process must give up its roles [R5], which pauses everyone |
| give up only the damaged file's buckets | a file of the top level spans them all |
| **empty the store in place** | the frontier goes on with no buckets, as in a rebuild; no role depends on the store |

We built the last (82f509d). `store/damage.go` has the steps. The old files are kept in `store.damaged`.

## What we guessed wrong

**That a bad block fails its read at once.** We damaged the files of running nodes, one after another, beside 10,000
commits a second and `check --faults none`. In two runs of two, a node then stayed without its rows for over a minute, and
a few of the load's requests were never answered. When a checksum fails, Pebble flips the block's bits one at a time, to say whether one
alone is to blame. For a table's filter that takes many seconds, and each reader who waits for the block then repeats it. So large
blocks are now checked on their way to Pebble (`store/blocks.go`).

## Runs

Each is 3 minutes of that load and check, on a busy machine, with `--cache-mib 16` so that reads meet the damage soon. Files had
bytes overwritten, were cut in half, or were removed.

| code | placement, seed | stores damaged | whole again after | outcome |
| --- | --- | --- | --- | --- |
| 82f509d | auto, 13943; spread, 14004 | 3; 7 | one not in 170 s; one not in 79 s | the check passed, but see above |
| large blocks checked | auto, 10920 | 18 | 3 to 8 s | passed |
| | spread, 20555 | 14 | 4 to 9 s | **failed**: a `CREATE INDEX` at a node that was borrowing rows got 53000 after 8 s |
| cf4b7b4 | spread, 20555 | 20 | 3 to 7 s | passed |

The last has 3b1e646, which runs schema changes again beside the adjudicator. One run does not show that this cured it.
No audit failed. Before large blocks were checked, `--faults corrupt-file,torn-file,full-disk --trials 8` passed beside the load in both placements.

## The other ways in which a process ended

| cause | now |
| --- | --- |
| a damaged entry of the current log, met by its leader | Raft panicked if it wanted the entry for applying, which we never do; it is now given blanks. If a follower needs the entry, the epoch ends. Before, that follower stayed behind for good |
| a damaged entry met by a feed or by `tidewater.changes` | as before, the reader goes to another site |
| no free file descriptor | passed for a damaged store, which a flood of connections could have caused at every site at once. It is now waited out, like a full disk |
| a store that cannot be opened | as before, it is set aside before the node serves, unless [a write has failed](#a-failed-write-is-not-damage) |
| a failed write or sync of a log, of control's file or of Pebble's manifest | **still ends the process, and its connections.** Nobody can say what the file then holds, and only a new process is not trusted to know [R8] |

A store is given up whole, whatever the others have. Bad blocks in the same buckets' stores at all three sites would leave no copy in use.
Nothing reads the files in the background to find them sooner, except compactions and the census after a start.

## A failed write is not damage

At e1215b9 any error in opening Pebble counted as damage, and so did an I/O error in its background work. Reading the code showed what
follows if the store's writes keep failing while the log's folder can still be synced: the intact store is set aside, the empty one that replaces it fails too, and setting that aside deletes
the first. A test confirmed it. One site would repair itself, but such a fault can strike all three.

Pebble's errors do not say whether it was reading or writing, so its writes are now watched (`store/unwritable.go`). After a failed one the
process starts over and keeps the store. And a store without rows no longer takes the place of the one that was set aside.

## Fetching history back

An emptied node fetches its past logs at up to 5 MB a second. It began with the nearest holder for every piece, and so lost a second each time if that one had been emptied too. With 138 MiB of log and the
sites emptied in turn, about 30 s apart, the newest changes were then lost. It now stays with a holder that answers (76b5725), and the same test, run once each way, lost none. At 15 s apart they were still lost, and status said healthy, until [it was made to wait for history](bugs/removal-loses-history.md).
