# While a site is away, a node commits however wrong its clock is

- **Kind:** promise
- **State:** open
- **Test:** `TestWrongClockIsFencedWhileASiteIsAway` in `internal/harness/sim`
- **Found by:** a review of the documented limits

**How it showed.** With east down, a node that was an hour from all five others went on committing. The order stays right.

**Cause.** `judgeClock` wants a witness in both other sites, so that a link which is slow one way fences nobody.

**Fix.** The argument that there is none falls: a link explains only half of its round trip. To try: also fence a node that is further than that from over a third of all clocks.
Not built: where sites differ in size, one large site with wrong clocks would then fence both that are left, and stop commits that now go on rightly. The rule must spare one side.

**Cost.** None.
