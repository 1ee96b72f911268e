# The cluster waited for good if one log was damaged just as a new node of another site died

- **Kind:** hang
- **State:** mended
- **Test:** `TestDamagedTailBesideANewVoterDoesNotStopTheSeal` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In about one simulator seed of 7,000. A node that had just been added became its site's voter, and died before it had any
log. The adjudicator then lost power, with a bad byte among entries that it had sent to nobody. All nodes came back, and the epoch never
ended. No commit was lost.

**Cause.** The new node reported a blank disk, as an emptied one would. With the damaged log that looked like bad disks in two sites.

**Fix.** [The log folder lists the processes that have run on it](trimmed-disk-is-taken-for-an-empty-one.md), so it speaks for a voter that
had nothing to keep.

**Cost.** None.
