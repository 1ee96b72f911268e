# A torn watermark made a torn write pass for damage

- **Kind:** hang
- **State:** mended
- **Test:** `TestTornWatermarkBesideATornWriteIsNoDamage` and `TestTornWriteIsNotHeldAgainstLaterVotes` in `internal/storage/commitlog`
- **Found by:** a tester, with ext4 on a disk that left garbage in one page

**How it showed.** The power failed as the watermark and the next entries were written side by side, and another site was destroyed. Nothing acknowledged was missing,
but the cluster waited, and status said that the log was damaged.

**Cause.** A torn slot looked like one that had gone bad after a vote, so the other slot excused no torn write.
A torn write could also pass for damage at the start after next, once the node had voted for some of the same entries again.

**Fix.** The file has four slots, and each write fills two that lie apart. Two whole ones are believed. A first fix had three, and a tester's disk garbled both pages of its write. A start also moves the mark back to the end of a torn write's whole entries.
A watermark that release 0.3.0 has left torn still has only one whole slot, and is judged as before.

**Cost.** The watermark takes two writes of 4 KiB and one sync, where it took one write.
If just the two pages of its last write go bad after a vote, and the last write of the log too, that passes for a power loss: the disks are equal.
