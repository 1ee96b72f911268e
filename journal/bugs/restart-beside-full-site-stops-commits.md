# A restart beside a site with full disks stopped all commits

- **Kind:** hang
- **State:** mended
- **Test:** `TestSiteKeepsItsVoteBesideAFullOne` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** West's disks were full, and east was down for a second. Nothing committed until west had room.

**Cause.** While east was down, the council set out to take its votes away. East came back, and completed the majority for that. Every entry and every revision then needed a write at west.

**Fix.** A site that is away keeps its votes while all disks of another are slow or full.

**Cost.** With one site away and another's disks only slow, a restart of the whole third site needs the first, as it does in the first 30 s anyway.
If the disks fill only after a site has lost its votes, it cannot get them back until there is room: the full site is half of the council,
and a vote that is not on its disk would be unsafe. Status names those disks (`TestStatusNamesTheDiskThatIsAwaited`).
