# Many large commits that fill a link stall all commits, or leave a site behind

- **Kind:** promise
- **State:** mended
- **Test:** `TestManyLargeCommitsLeaveNoSiteBehind` in `internal/harness/sim`; also `TestManyLargeCommitsOutlastAHiccup`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** In a lab, sixty connections each kept committing 1.3 MB. With 200 Mbit/s on each link, the senders got 40003 in one run
of two. With 200 Mbit/s for all links together, all commits often stalled for about 10 s and clients got 40003, as they did before there
were preloads. With 300 connections and no cap, west fell 14 s behind. The scripts show a stall, and a site that falls behind, with nine
clients on narrower links. That the labs had the same causes is likely, and not shown.
A restore of 20 MB over links of 5 Mbit/s stalled too, and gave up after 76 s, [although it paces itself](restore-stalls-narrow-links.md).

**Cause.** Nothing fits what is under way to the width of the links. `makeWay` does not count a request of under 2 MiB, and its 160 MiB
would be many seconds of such a link anyway. So seconds of pieces queue. On steady and equal links that does no harm
(`TestManyLargeCommitsShareANarrowLink`). But whatever crosses whole goes ahead of the pieces. Preloads that get no further for 3 s are
given up, and their commits then cross whole too, so the trouble feeds itself. Two things start it:

- A link nearly stops for 1.2 s, and loses nothing. Every preload is then sent again, behind its first copy, and the receipts for second
  copies count as no progress. With that turned off, a trace shows a second cause: central's frontier is fed from east after the pause, and
  a `Feed` has its entries whole. Three of them keep east's pieces back for over 3 s.
- One site's links are narrower than the rate at which the other two commit. It is not waited for, so it is sent each entry whole, beside
  the pieces that are still queued for it. It falls behind, and its own clients get 40003 and 57P03.

**Fix.** None yet. Counting the receipt for a second copy as progress only put the first 40003 off by some seconds, and so did sending
nothing again. Waiting for the slowest site made the second script pass, but would have one slow site hold up every large commit.
A restore that sent pieces of 128 KiB did not give up, but had not finished after 150 s, and that change was not kept.

Left to try: have a feed name the preload as a push does; give up no preload while its link is hauling; one window for all of a gateway's
preloads to a site; have `makeWay` count all that is preloaded; and slow large commits down while a site that is alive falls behind. A lane
that goes back also sends whole entries (`abridgedAt`), which has not been looked into.

**Later.** Preloads are gone. [Pieces](../pieces.md) are commits, and each gateway has one window for them, which shrinks when they are late or a site falls behind.

**Cost.** None.
