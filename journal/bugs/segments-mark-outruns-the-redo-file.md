# A power loss alone took an entry that a voter had synced

- **Kind:** lost data
- **State:** mended
- **Test:** `TestSegmentsMarkNeverOutrunsTheRedoFile` in `internal/storage/commitlog`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, before any release had a redo file. A node lost power, and then said that its log lacked entries which it had voted for.
Another site had lost its disks, so the cluster waited for an operator. Two voters that were struck alike would have had the commit in neither log.

**Cause.** A segment was given the records of a write to the [redo file](../one-sync.md) that was still under way, and that write's mark. The power failed when only this mark had reached the disk.
A replay takes a mark beyond the redo file's for proof that the segment has synced all before it. So it left the segment alone, and removed the redo file, which had the only copy of the earlier entries.

**Fix.** A segment is written only between writes to the redo file. A log that ends during one closes its file after it.

**Cost.** None.
