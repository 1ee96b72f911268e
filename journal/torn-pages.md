# How does a write keep away from the entries before it?

## The problem

Testers put ext4 on a disk of their own, which could reorder writes, fail one, and leave garbage in the page that it was writing. A power loss alone then lost acknowledged commits.

| what | why |
| --- | --- |
| [a start discarded the redo file](bugs/start-discards-the-redo-file.md) | it took a segment's mark for proof that the segment had the entries |
| [a torn page took earlier entries](bugs/torn-page-destroys-earlier-entries.md) | an append writes the last page again, and the mark shared the first with the header |
| [a torn watermark passed for damage](bugs/torn-watermark-passes-for-damage.md) | a slot that was torn looked like one that had gone bad after a vote |
| [a log went on after a failed write](bugs/log-goes-on-after-a-failed-write.md) | a crash only begins the end of a process |

The simulator had seen none of it. It garbled pages of the redo file alone, its crashes were instant, and a loss on one disk showed only if the other sites lost the same entries.

The redo file went first. [Its entry](one-sync.md) had shown no gain in CPU at peak, and it was the cause of five bugs. G1 to G6 of that entry still hold, but for G4 in a folder that 0.3.0 has left ([the limit](bugs/cut-redo-files-stop-the-cluster.md)), and G3 if the watermark loses just the two separate pages of its last write.

## The options for a segment

These were counted, and only the chosen one was built. A small write is one that stays within a page.

| option | syncs for a write | pages for a small one | |
| --- | --- | --- | --- |
| before the redo file | 1 | 2 | not safe |
| each write begins a page, and the mark has its own | 1 | 2 | at 250 writes a second a nearly idle log grows by 1 MB a second. Its history would shrink from hours to minutes |
| the last page rides in the watermark's write | 1 | 2 | the next entries are written meanwhile, and a copy for a cut has no watermark |
| an image beyond the end of the file | 1 | 3 | any release can read it, but it must move as the file grows, and the length would tell nothing |
| the last page lives only in two slots until it is full | 1 | 1 | the cheapest. But readers need the slots, and one bad slot costs entries |
| **two slots at the start of the file, each with the mark and an image of the last page** | 1 | 2, seldom 3 | chosen from format 12 |
| **the same slots in a file of their own, with the first page too** | 2 | 3 to 5 | chosen before format 12, since the segment keeps its bytes |

## What a write does

Write N appends its entries, and puts its mark and an image of the page in which it ends into the older slot. So write N+1 touches three kinds of page:
new ones, the page of which slot N has an image, and the slot of N−1. Garbage in any of them, or in all, loses nothing.

Until the upgrade is finalized the mark is still written in place. The image then follows in `NAME.log.images`, with a sync of its own. The next write waits for that, and the vote does not.
Release 0.3.0 passes over the file. A node that goes back to it has that release's bugs again.

The watermark has four slots, and each write fills the even or the odd ones. A torn write leaves the other two. One stretch that goes bad later leaves a slot that covers every vote, or too few to be believed.
Three slots, with two written side by side, were cheaper, but made the cluster wait when a disk garbled the whole write.
Earlier releases read the first two, of which one is always the newest, so this needs no format.

## What a start does

1. It puts the images back, and takes the newest mark (`stored.go`). If a mark is bad, the one before it gets an *open end*: a write may have followed, of any length.
2. One pure function judges that data beside the watermark (`judge` in `load.go`). An open end is torn if the watermark has no vote beyond it, and is otherwise bounded by the watermark.
   It has no bound if the watermark is lost, or if bytes from before that last write are missing.
3. It writes the verdict into the mark. Otherwise later votes would turn a torn end into damage, or a watermark that was made anew would excuse a lost one.
   Its own writes have images too.

## What the seeds find

The simulator's disk now tears every file alike, and a crashed process lingers for up to 2 s. Each start on a disk that no fault has spoiled must have all that the last process had synced, and no damage.
That check matters most: with it, one node's bad moment is enough.

On the code of 0.3.0, ten of 300 seeds now fail, most by a torn page or mark. With no page garbled, four of 1,200 still do: two after a power loss, and two after a failed write.
None of those showed the torn watermark, which needs two writes torn at once. A test tries each such pair.

## Wrong guesses

- That a bad slot could be judged anew at each start. The tests of G3 and G5 both failed at the second start.
- That a cut file whose images make it whole again has lost nothing. The cut may have taken the newer slot.
- That a page which cannot be read means a bad disk. [ext4 refuses one after a single failed write](bugs/failed-write-keeps-a-node-from-starting.md).

## What it costs

A segment has 16 KiB of slots, which the history's size does not count. A write has up to 4 KiB of image, and the watermark's has 8 KiB where it had 4.
A vote waits for an append and its sync again, where the redo file had one direct write: 1.5 to 2.1 ms against 0.6 to 0.7 in [the earlier trial](one-sync.md#what-it-gains).
A file system whose blocks are larger than 4 KiB, or a disk that garbles more than the pages that it was given, is not covered.
