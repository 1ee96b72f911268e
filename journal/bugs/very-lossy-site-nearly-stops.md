# A site whose links all lost over 30% of their packets nearly stopped

- **Kind:** hang
- **State:** mended
- **Test:** `TestStreamKeepsUpWhenOverAThirdIsLost` in `internal/transport/datagram`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** A log of 50,000 commits a second was 0.1 s late at a loss of 20%. At 35% under a third of it got through, and it fell
ever further behind. In a lab, a site at 40 or 50% committed next to nothing, and answered 57P03.

**Cause.** A stream took any loss above 30% for a full link, and slowed down for as long as it lasted. [A link is gone
around](../lossy-links.md) then, but such a site has no better way.

**Fix.** A stream that has slowed down holds a *trial*. If it goes on losing steadily for 2 s with no queue, that loss is noise: it adds
parity for it, and speeds up again. A full link overflows in fits, or loses more as the stream speeds up, which overturns the verdict. The
first seconds of such a fault are still slow at that site. From 75% on it is as good as cut off, and the others [leave
it](narrow-home-stalls-other-sites.md).

**Cost.** Such links carry up to three times the bytes. Behind a policer a starved stream can reach a [wrong verdict](policer-is-taken-for-noise.md), at most every 20 s.
