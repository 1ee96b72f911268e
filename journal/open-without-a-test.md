# Open bugs that have no test

Each says what was tried. It moves to [the bugs](bugs/README.md) once a quick, deterministic test shows it.

## Found by tests of the core

Each was seen on real processes at bbaced99.

| how it shows | cause, by reading |
| --- | --- |
| Beside a fault, on full cores, a large upsert gets 53000 only after 11 to 13 s | [one possible cause](bugs/wait-for-room-outlasts-the-deadline.md) is mended, and [another](bugs/large-commit-that-stalls-is-answered-late.md) is open |

## Left by reviews of the fixes

No fix or test has been tried.

- With a bad block where the pieces of large commits lie, only the time of its replacement bounds [a store's links](bugs/bad-block-stops-the-move-of-large-commits.md).
- Seed 227 gave 57P03 after 10.26 s at 16ee118c. It was not traced, nor were [some other late answers](runs/after-0.1.0.md#seeds), or that of the lasting seed 78100863.
- By reading: slow transactions that all begin with one fixed row can reserve a whole table for 4 s.

## A large update beside a unique build

One of 36 updates of 24,000 rows got 54000, while a unique index on their column was built over 1.2 million rows. [Plain builds gave no error](online-indexes.md#large-writers).
By reading, the writer guards the mark of each row that has none yet (`Build.claim`), and so can lose to any batch. No fix has been tried.

## Disks that are too small for their logs

**What happens.** 0.1.0 could take more commits than its disks had room for. This release starts on such disks and elects an adjudicator, but serves no client until an operator frees room.

**Cause.** A store must write all that its logs have before it reaches a `DROP`, and that fills the disk again.

**What was tried.** Three disks of 400 MiB were filled by 150 clients of 0.1.0, with rows of a million bytes. Removing unflushed tables first let the nodes start, and the replay took that room within two seconds.
Left to try: serve from layers in memory, and leave a dropped table's rows out of those that are still to be written.

## A starved node on real processes

**What was tried.** Three runs of six nodes under `pgbench`, in which the adjudicator shared one core with eight busy loops for 14 s. It kept its role in all three.
In the one that was traced, it found itself starved: it used 0.2 processors, and waited for 1.4 to 2.2. But the machine was busy, and its neighbour also waited over twice as long as it ran.
[The rule](warm-heirs.md#starved-nodes) then moves nothing, on purpose. A test needs cores that nothing else uses.

## Outvoted rows whose other copies are all lost

The only copy that is left is then known to be wrong, so to release it would give wrong answers. That takes faults in all three sites.
[Dropping the table](bugs/outvoted-rows-outlast-their-table.md) releases the store, and [a backup](../docs/recovery.md#a-bad-disk) brings the rows back. Nothing else was tried.
