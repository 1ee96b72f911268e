# In a planned move of the adjudicator, the third site's requests sometimes waited for one more round trip

- **Kind:** promise
- **State:** mended
- **Test:** `TestAdjudicatorGoesBackToTheBestSite` in `internal/harness/sim`
- **Found by:** that test, once another change had shifted its luck

**How it showed.** In one of twenty runs, requests at west took 245 ms above their floor, and not 146 to 185.

**Cause.** Requests that are [sent ahead](../standby.md) counted if the cut was within 60 ms of where the log fell silent. In a move from east to central, central's voters are sealed first, and east writes on
until the seal reaches it. So the cut lies most of their round trip of 70 ms above west's frontier: 54 ms in a good run, and just over 60 in the bad one. The copies were then void, and were sent again.

**Fix.** They count for 90 ms. In 24 runs the longest took 176 ms. A move between sites that are further apart still costs that round trip.

**Cost.** After a silence that was a false alarm, a verdict on such a request can be held back for 30 ms longer.
