# How many syncs does a vote need?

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
- *What is left* is that the last writes have no whole sector at all. They began at the page after the newest write that is seen, and a finished write leaves no old sector in that page.
  So if that page has a whole sector, no later write was finished, and none had a vote. If it has none, or the file ends before it, the node cannot tell. It then leaves an empty segment, which means "damaged, without a bound" to this start and the next.
  So it does if it has to put bytes into a segment whose own mark is bad. That completes G3 and G4.
- *An old redo file* has only bytes that its segment has too. It is not applied to another file of the same name, since it names the header's checksum.
- *A start that is interrupted* is repeated: the replay writes the same bytes, and the file goes last.

What it costs in safety: nothing that we can find. A redo file that is removed or put back *together with* the watermark passes for whole, just as a segment does. [That limit](bugs/two-spoiled-disks-lose-a-commit.md) was there.

What it costs in progress: a redo file that is cut, or loses that one page, gives damage without a bound, as a segment does that loses its mark. One such site needs no operator. Two do, unless one gets its file back.
A power loss alone does that only on a disk that tears all eight sectors of a page at once.
