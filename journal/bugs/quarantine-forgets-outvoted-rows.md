# A store went on serving outvoted rows beyond its 256th range

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestThousandsOfOutvotedRangesAreWithheldAndMendedAtOnce` in `internal/storage/store`
- **Found by:** a review of the change before its release

**How it showed.** Of 3,000 rows that a store was told were wrong, it withheld 256. One table that is wrong in every bucket has more
ranges than that, and each further 256 would have cost another rebuild of the whole store.

**Cause.** Each read went through all ranges, so their bound was low.

**Fix.** They are kept in order, and searched. The bound is 16,384, which is about a GiB of adjoining wrong rows.

**Cost.** Their note on disk is up to a quarter of a second late.
