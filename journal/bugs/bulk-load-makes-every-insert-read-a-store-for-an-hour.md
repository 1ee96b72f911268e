# After a large commit, every insert read a store for an hour

- **Kind:** hang
- **State:** mended
- **Test:** `TestFilterThatALargeCommitHasCostIsMadeAgain` in `internal/harness/sim`
- **Found by:** a reading of the code behind the promises, and then a script on real processes

**How it showed.** Inserts began while a large `INSERT` into their table was committing. Each then cost the adjudicator a read of a store, for an hour.

**Cause.** A filter that was begun after the first piece lacks keys, and is rightly dropped at the link. But its scan counted as one that had been in vain, which is not repeated for an hour.

**Fix.** The link tells the scan, which begins again as soon as misses have paid for it.

**Cost.** A table that is always under a large commit is scanned again and again, at the rate that its misses pay for.
