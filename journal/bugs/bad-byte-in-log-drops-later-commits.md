# An acknowledged commit vanished after a power loss, because two sites each had a bad byte in an older entry

- **Kind:** lost data
- **State:** mended
- **Test:** `TestBadBytesInOldEntriesLoseNoLaterCommit` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The commit was intact in the files of both sites that had acknowledged it. The cluster started without it, and
said that it was healthy. A bad byte in a file's header deleted the whole file, and one in the last file but one deleted the last
(`TestBadByteInTheLastFileButOneLosesNoLaterCommit`).

**Cause.** A segment was read up to its first bad record, as if that were a torn end. The seal took the short log for all that the node had.

**Fix.** The whole entries after the damage are kept as fragments (`commitlog/salvage.go`). The node asks the others for what is missing,
and then appends them (`commitlog/mend.go`). Its answer to a seal says how far they go. It does not count as a voter that remembers, and
unless the others are enough without it the seal waits until it has copied what they have (`control/seal.go`). An entry that is
bad in every copy, with whole ones after it, makes the cluster wait, and status says why (`TestClusterWaitsForAnEntryThatIsBadInEveryCopy`).
An empty disk is no witness against them (`TestEmptyDiskDoesNotDisproveEntriesAfterDamage`). Nothing is looked for inside a torn entry, since a row may look like a record.

**Cost.** `Sealed` and `Status` each have a new field. The files are as before. The cluster waits where it used to go on with less.

**Repair.** A commit that was lost in this way is void, and cannot be put back. It is missing from `tidewater.changes`, so compare
that with the application's own record of the time before a power loss.
