# After a fail-over, a writer kept ids from before its row's last holder

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestWriterThatDrewBeforeAFailOverDrawsAgain` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** A slow top-up drew an id and a time. Another transaction locked the wallet, added an entry and committed, and the adjudicator changed. The top-up committed second, with the lower id.

**Cause.** An adjudicator knows no holders from before its epoch, and forgets all but the last 131,072. It took that into account for rows that an attempt had locked, but not for those that it wrote, whole or in pieces.

**Fix.** One function judges all writes. An attempt that drew before what is remembered is made again, unless the epoch has seen no lock in that table since, or the attempt has the row reserved.

**Cost.** At a change of adjudicator, each pending update that has read the clock or claimed ids is run once more.
