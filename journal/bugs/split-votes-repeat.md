# After elections had failed for a while, a sound network took another half minute to elect anybody

- **Kind:** hang
- **State:** mended
- **Test:** `TestMembersThatBackOffStandOneByOne` in `internal/control`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, with nine nodes, the adjudicator's site was lost and most of the council's messages were lost or late for 40 s. Once they arrived again, the vote was split
three more times, with 7 to 12 s between the rounds. Nothing bounded the number of rounds.

**Cause.** It came with [the doubling of timeouts](slow-disks-never-elect.md). All who take part in a split vote begin to wait at the same moment, and those that have stood equally often waited
equally long. So they stood together again.

**Fix.** A member waits up to a third less of the doubled time, by its place in the council. The worst of 60 such runs fell from 31 s to 11 s.

**Cost.** None.
