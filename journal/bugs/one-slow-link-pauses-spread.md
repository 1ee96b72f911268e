# Under spread, one slow link or one slow node of two paused every site

- **Kind:** hang
- **State:** mended
- **Test:** `TestSlowLinkIsGoneAround` in `internal/harness/sim`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** With 600 ms added between east and central, requests at west waited for seconds behind others that had to cross that link. And in a site of two nodes,
one that was 200 ms late kept its ranges, so that every commit waited for it (`TestSlowNodeOfTwoLosesItsRoles`).

**Cause.** Nodes went round a link only if it was cut or lossy. A node counted as slow only on the word of two neighbours.

**Fix.** Messages go through the third site if that saves 100 ms. A stream keeps the packets that overtake others at that change, and does not wait for their second copies.
A node accuses its only partner if that is 100 ms farther away than another site. The slow one cannot say so in return, since all its trips are long.

**Cost.** Where the way through the third site is always 100 ms quicker, it is always taken, and its links carry that traffic. Up to 4 MiB more memory for each stream.
