# Two good sites stalled behind the third's narrow links

- **Kind:** hang
- **State:** mended
- **Test:** `TestAdjudicatorLeavesACongestedSite` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** With the adjudicators' site capped at 1 Mbit/s, the other two committed nothing for 8 to 14 s. With west capped, the adjudicator moved four times in 20 s.
Under `spread`, a site whose links took a second kept its adjudicators, and every commit waited for them (`TestSpreadAdjudicatorsLeaveASlowSite`).

**Cause.** Placement went by the least round trip of the pings, and nothing asked whether a site's links carried the log.

**Fix.** A site is *choked* while both of its links are congested, miss pings or take a second, and the third link works. Its members of the council stand aside. If every
frontier is then half a second behind, and no disk, processor or large entry explains it, its adjudicators move. The seal does without its reports, so the cut lies below what is stuck there.

**Cost.** Adjudicators stay away from such a site for 30 s. If all links are too narrow, they may move twice in that time for nothing. Protocol: a flag in each node's status.
