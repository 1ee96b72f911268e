# How many syncs does a vote need?

The redo file that this entry chose [has been removed](torn-pages.md). Its argument was wrong where it says that a mark shows what a segment has synced.

## The problem

A voter appended its entries, rewrote the segment's mark, and synced. Then it wrote its watermark, and synced again. All that went through the page cache and io_uring's workers.
Traced at 45,000 a second, the four syncs of a commit took 7.3 ms of a median of 17, and 10 µs of CPU. A trial with one direct write for an entry, and no watermark, won 3 to 4 ms.

## What the watermark and the mark catch

Say that a node has last voted for T. After a restart it tells a seal how far it *may have had* the log.

| | what has happened to the disk | it must say |
| --- | --- | --- |
| G1 | anything at all to the folder `log`: a file is cut, removed, damaged, or put back from any moment | T or more |
| G2 | the watermark is missing or bad, and nothing else | T or more, and no damage |
| G3 | the watermark is missing or bad, and a file is cut or damaged | T or more |
| G4 | the watermark is old, and a file is cut or damaged before the last write | T or more |
| G5 | only the power has failed, and has torn the last write in any way | T or more, and no damage. Else [a power loss beside a lost site waits](bugs/torn-write-beside-a-lost-site-waits.md) |
| G6 | some entry is damaged | the whole entries after it are kept |

## One round of writes cannot do that, unless it writes every entry twice

Let a vote follow one round of writes to some files, side by side. Take one of them, F, and two histories:

1. The power fails when every write but that to F has landed. There is no vote.
2. All land, the node votes, and F is then put back to just before its write.

The disks are equal. G5 forbids "damaged" in the first, and G1 forbids "intact, without the entry" in the second. So the node must *have* the entry, in a file other than F.
That holds for each F. So the round writes the entry to two files, or the watermark must follow the entry.

| option | |
| --- | --- |
| one write into a filled segment, and a watermark that names only the segment, or trails | a file that is put back, or a disk that drops its last writes, passes for whole. It breaks G1 |
| the entry and a small watermark, side by side | breaks G1 for the last write, or else G5 |
| the entry twice, side by side | safe. It takes as many writes as the next, and 150 MB a second more in a lab at peak |
| **the entry, and then the watermark, each by one direct write** | chosen |
| the same, with the segments themselves filled and written directly | the mark is a third write, and no entry is in the page cache. So a voter that catches up would have the commit path's thread wait for the disk |

**So the watermark stays, with its bytes, its order and its meaning.** The seal is not changed. What changes is the price of each of the two writes.

## The redo file

`log/redo` has a fixed length, and is filled once. From format 11 on, a small write to the segment of a lone log goes there instead, by one direct write, round and round. Its entries then count as synced.
The segment gets the same bytes and the same mark later, for many writes at once. A page of the redo file is used again only when the segment has synced what it held.

The file is made of sectors of 512 bytes. Each has a checksum, the number of its write, the segment, an offset, some of the bytes, and **the mark of its write**. A write fills whole pages of eight sectors.
A start finds the newest write of which any sector is whole, puts the sectors that the segment may lack into it, gives it that write's mark, and syncs it. Only then is the redo file removed, and the segment read as before.

## The argument

**Claim.** After that replay, each segment is one that the same faults could have left without a redo file, or the node says "damaged, without a bound".

- *One segment is enough.* A segment begins with an ordinary write, in the lane that has by then synced all of the one before.
- *With no fault* every sector is whole. The segment is byte for byte what it would have been. That is G2.
- *G1* rests on the watermark alone, which covers every vote as before, and is compared with what the segments have after the replay. The redo file is just one more file of the folder.
- *A torn write* has some sectors new, and the others old or bad. If none is new, the write never began. Otherwise the segment gets its mark, and a hole in its last write.
  That lies above the watermark, and so is no damage: G5, by the rule that was there.
- *A bad or missing sector* of an earlier write, or of part of the last, becomes a hole under the newest mark. G3, G4 and G6 follow by the rules that were there.
- *What is left* is that the last writes have no whole sector at all. They began at the page after the newest write that is seen, and a finished write leaves no old sector in its pages.
  - If that page has a whole sector, no later write was finished, and none had a vote.
  - If it has none, and the next page has, one write at most is gone. Many disks tear a page as a whole. A whole watermark judges that write, as it does any last one.
  - Otherwise the node cannot tell. It leaves an empty segment, which means "damaged, without a bound" to this start and the next. That completes G3 and G4.
- *The segment's own write may be torn,* mark and all. The redo file has its bytes until it is synced, and makes the mark again. But a bad mark cannot say whether large writes had gone to the segment since.
  So if the watermark is not whole, or the segment is shorter than it is known to have been, the node leaves that empty segment too.
- *A replay never takes a segment back.* If its mark is beyond the redo file's, or it has none and is longer, it is left alone. Such a write began only when the segment had synced all before.
- *An old redo file* has only bytes that its segment has too. It is not applied to another file of the same name, since it names the header's checksum. A start removes the file, so no sector outlives a mending.
- *A start that is interrupted* is repeated: the replay writes the same bytes, and the file goes last.
- *A failed sync* of the segment ends the process, and frees no page. The next start drops the segment from the page cache before it compares.
- *Readers* get an entry from memory until its segment has it. A disk that has no room for the redo file does without, and so do large writes, and epochs with several logs.

What it costs in safety: a redo file that is removed or put back *together with* the watermark passes for whole, just as a segment does. [That limit](bugs/two-spoiled-disks-lose-a-commit.md) was there.
So does a segment that loses its mark *and* its last large write, beside a watermark that is put back. Before, those three faults on one disk passed only if the cut fell between two records.

What it costs in progress: a redo file that is cut, or loses those two pages, gives damage without a bound, as a segment does that loses its mark. One such site needs no operator. Two do, unless one gets its file back.
A power loss alone does that only on a disk that makes garbage of the first two pages of a write, and of all others that it has touched.

A reader who had not written the argument attacked its first version. That took any page of garbage, and any torn mark, for damage without a bound, which broke G5 on most real disks.

## What it gains

Nine threads of a bare program each wrote 34 KB every 2 ms, on one busy virtual disk with ext4. These are two runs, with medians. The CPU is the threads' own: a direct write's flush runs in a worker of the kernel's, which no process is charged for.

| | µs of CPU a vote | ms for the entry | ms for the watermark |
| --- | --- | --- | --- |
| appended and synced, as before | 374, 497 | 1.5, 2.1 | 0.7, 1.0 |
| a filled segment, through the page cache | 264, 211 | 0.9, 1.0 | 0.6, 0.7 |
| a segment with room allocated, written directly with its mark | 186, 205 | 0.9, 1.1 | 0.6, 0.7 |
| a filled segment, written directly with its mark | 112, 165 | 0.6, 0.9 | 0.4, 0.6 |
| **a redo file, and the watermark, both directly** | 160, 154 | 0.6, 0.7 | 0.6, 0.6 |
| one direct write, and no watermark, which is not safe | 67, 115 | 0.3, 0.5 | |

Labs ran the commit that added the redo file (10731889) in turn with its parent. At 10,000 a second they shared four cores with other work, and four runs of six were not held. So only their profiles say much.

| `peak` | before | with the redo file |
| --- | --- | --- |
| 10,000 a second: µs a commit in the log's writes, by samples | 44, 46, 52 | 16, 23, 27 |
| the same runs: µs a commit in all | 295, 319, 276 | 265, 250, 262 |
| 150,000 a second on 32 cores: µs a commit | 139, 128, 105 | 150, 115, 106 |
| the same runs: the worst site's p99 above its floor | not held, not held, 227 ms | not held, not held, 84 ms |

The host of the 32 cores was busy in the first two pairs, and calls were not yet flat programs. **So no gain in CPU is shown at peak.** The first row comes to a quarter of a core, which would be under 2 µs there, where we had hoped for 5.
The old way was cheaper than its price for one write suggests, since a voter that is behind shares each sync among several entries.

The price is that each entry is written twice, once to pages that are used again and once to its segment, and 4 MiB of the disk.
