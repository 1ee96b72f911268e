# A large `UPDATE` that stored the time never committed beside readers `FOR SHARE`

- **Kind:** hang
- **State:** mended
- **Test:** `TestLargeUpdateThatStoresTheTimeWinsBesideSharers` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** An `UPDATE` of 3,000 rows that stored `clock_timestamp()` got 53000 for as long as one-message transactions read one of them `FOR SHARE`.

**Cause.** Its times must be later than those of the row's earlier holders, so each reader aborted it. Its retry had the rows reserved, but only writes and lock requests waited for that, and not the locks that come with a commit.

**Fix.** Those wait too, for a reservation of a row that is to be written.

**Cost.** A one-message lock can wait for a retry's turn, as one after `BEGIN` did already.
