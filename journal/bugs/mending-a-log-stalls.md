# The cluster waited for ever for a damaged entry, although another site had a good copy

- **Kind:** hang
- **State:** mended
- **Test:** `TestSecondCopyOfLaterEntriesHidesNoEarlierOnes` and `TestFragmentsOfAFileWithoutAHeaderPlaceEachOther` in `internal/storage/commitlog`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, with damage in different entries at each site, and power losses during the mending.

**Cause.** A node that had restarted in the middle of mending answered every request from a second copy of later entries, which the asker could not take.
And in a file that had lost its beginning, each fragment could be placed only by an entry that another node had too.

**Fix.** A request is answered from the earliest run that has some of it. Once one fragment of a file is placed, the later ones are counted from it.

**Cost.** None. The first fragment of such a file still needs an entry in common with another copy. Without one its place cannot be told, so the cluster waits, and status says why.
