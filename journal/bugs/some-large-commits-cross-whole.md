# Some large commits still pause the others while they cross a narrow link

- **Kind:** promise
- **State:** open
- **Test:** `TestSmallEntryDoesNotWaitForOneThatIsWhole` in `internal/storage/commitlog`
- **Found by:** a developer who read the code

**How it showed.** Read from the code, when [large commits were sent ahead](large-commit-pauses-narrow-links.md). One that crosses whole
pauses the others for as long as that takes, which for 30 MiB at 100 Mbit/s is 3 s a link.

**Cause.** A preload has the writes of the gateway's attempt. So it is of no use for the entry of a commit that the adjudicator has amended
or run again, nor for a request that brings its rows' old values for that. Under `spread`, holds and releases carry their share of the
writes between adjudicators. And a site that is much slower than the other two is not waited for, so it gets the entry whole, which delays
that site alone.

**Fix.** None yet. Those bytes are made by an adjudicator, after the commit has its place in the order or while it holds keys, so to send
them ahead would keep others waiting all the same. Left to try: have holds name the preload, at the price of sending it to the voters of
every log, and give up amendments for requests of over 1 MiB, which would then conflict.

**Later.** With one adjudicator, the rows of a large commit now [go in pieces](../pieces.md). Several adjudicators take none. Nor are the catalog, notifications or the rows that have deltas staged.

**Cost.** None.
