# The cluster waits for good if one log is damaged just as a new node of another site dies

- **Kind:** hang
- **State:** open
- **Test:** `TestDamagedTailBesideANewVoterDoesNotStopTheSeal` in `internal/sim`

**How it showed.** In about one simulator seed of 7,000. A node that had just been added became its site's voter, and died before it had any log. The adjudicator
then lost power, with a bad byte among entries that it had sent to nobody. All nodes came back, and the epoch never ended. No commit was lost.

**Cause.** The new node reports a blank disk, as an emptied one would. With the damaged log that looks like bad disks in two sites, so `end` in
control/seal.go must assume that the bad entry was acknowledged.

**Fix.** None was tried, since a mistake in that rule loses commits. What is left to try is to have a node write an empty log to its disk before it may be
made a voter, so that a blank disk always means a lost one.

**Cost.** None.
