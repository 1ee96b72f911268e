# Open bugs that have no test

Each says what was tried. It moves to [the bugs](bugs/README.md) once a quick, deterministic test shows it.

## Found by tests of the core

Each was seen on real processes at bbaced99.

| how it shows | cause, by reading |
| --- | --- |
| Beside a fault, on full cores, a large upsert gets 53000 only after 11 to 13 s | [one possible cause](bugs/wait-for-room-outlasts-the-deadline.md) is mended, and [another](bugs/large-commit-that-stalls-is-answered-late.md) is open |

No script of its own was tried: the runs were not traced, so it would only repeat the tests of those two causes.

## Left by reviews of the fixes

No fix or test has been tried.

- With a bad block where the pieces of large commits lie, only the time of its replacement bounds [a store's links](bugs/bad-block-stops-the-move-of-large-commits.md).
- The SQL seed 55400058 fails *calm* while its schema is still being made, also at 2195ade1. It was not traced.
- Under `spread`, with no fault, a message got 57P03 after 8 s (seed 44024507 at 2195ade1). Three tables were gathered in turn, and each new epoch voided its attempt, which then drew from its sequences anew.
  The fourth attempt had 0.6 s left, and was ruled busy. `afterFate` takes that for a fault, and blames a node that is well. Nothing was committed.
- Under `spread`, with no fault, seed 44040431 at 851bf771 gave 57P03 after 8 s, and no table was gathered. It was not traced.
- In the lasting seed 44040518, at 2195ade1 and 851bf771, nothing committed for 70 s. A seal needed the end of a log from a site that was 3.4 s away, and a fetch brings at most one file of a log.
  That run's files have 256 bytes, so it took 16 round trips. A node's have up to 32 MiB.
- Seed 227 gave 57P03 after 10.26 s at 16ee118c. It was not traced, nor were [some other late answers](runs/after-0.1.0.md#seeds), or that of the lasting seed 78100863.
- The SQL seed 7500470, with the usual shortcuts at 17688f8a, was still replacing a store 30 s after its faults. All three sites had bad blocks among the rows of one large commit, and each round trip brought about three rows.
  [The cause](runs/last-check-0.3.0.md#seeds) is that bad pieces are fetched one range at a time. The SQL seed 7100892 ended alike, and was not traced. So did 82000035, with all shortcuts forced at 75331347. Left to run, it was whole after 34 s.
- In the SQL seed 7200844, with all shortcuts forced at 17688f8a, a query was answered after 12.1 s. Its site had lost a node, and it read from other sites a page at a time, which counts as progress.
- Seed 91062034 at 06a5c7db trips [an invariant of the commit log](runs/last-check-0.3.0.md#seeds), by reading falsely, when a voter is dropped and named again within one step.
- By reading: slow transactions that all begin with one fixed row can reserve a whole table for 4 s.

## A large update beside a unique build

One of 36 updates of 24,000 rows got 54000, while a unique index on their column was built over 1.2 million rows. [Plain builds gave no error](online-indexes.md#large-writers).
By reading, the writer guards the mark of each row that has none yet (`Build.claim`), and so can lose to any batch. No fix has been tried.
A script updated 11,000 rows beside unique builds over 16,000 and 40,000. The update committed both times: such builds are over in 2.5 s. A build that outlasts all of a writer's tries needs far more rows, and those two already took 10 and 26 s to simulate on a busy machine.

## Disks that are too small for their logs

**What happens.** 0.1.0 could take more commits than its disks had room for. This release starts on such disks and elects an adjudicator, but serves no client until an operator frees room.

**Cause.** A store must write all that its logs have before it reaches a `DROP`, and that fills the disk again.

**What was tried.** Three disks of 400 MiB were filled by 150 clients of 0.1.0, with rows of a million bytes. Removing unflushed tables first let the nodes start, and the replay took that room within two seconds.
A test needs logs that only 0.1.0 writes, and real disks that are small, so none is quick.
Left to try: serve from layers in memory, and leave a dropped table's rows out of those that are still to be written.

## A cluster that fell behind after 25 minutes of peak

[It was seen once](runs/machines.md#with-headroom-and-warm-heirs), on twelve servers with 60 million cards, and the cause was not found. Nothing has been tried since: one machine cannot hold that load, and there is no lead from which to write a script.
[A backlog that does not drain](bugs/fault-near-peak-leaves-a-backlog.md) may be related.

## A long query at a site that has just been refilled

A query of 400,000 rows by an index had no answer after 120 s, on full cores and beside endless large commits. It has not been repeated or traced. The simulator charges nothing for a store's reads, so no script was tried.
Two possible causes have tests: [rows that are borrowed one by one](bugs/borrowed-rows-cost-a-round-trip-each.md), and large commits that a refilled store has yet to move (`TestEmptiedNodeServesWithFewLinksToMove`).

## Outvoted rows whose other copies are all lost

The only copy that is left is then known to be wrong, so to release it would give wrong answers. That takes faults in all three sites.
[Dropping the table](bugs/outvoted-rows-outlast-their-table.md) releases the store, and [a backup](../docs/operate/recovery.md#a-bad-disk) brings the rows back. Nothing else was tried.
