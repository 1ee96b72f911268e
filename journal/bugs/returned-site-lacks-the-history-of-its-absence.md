# A site never got the logs of the epochs that it had missed, and status said healthy

- **Kind:** lost data
- **State:** mended
- **Test:** `TestSiteGetsTheHistoryOfItsAbsence` in `internal/harness/sim`
- **Found by:** a tester, on real processes

**How it showed.** West was away while the adjudicator moved twice. Long after its return, the loss of two machines in the other sites lost a slot for good.

**Cause.** A log's holders were its epoch's voters, and one was added only for a node that left.

**Fix.** A revision gives every remembered log a holder in each site that has none. Status says healthy once that has fetched it.

**Cost.** The return to healthy takes as long as that fetch.

**Repair.** A slot that is lost must be dropped, and its tables copied anew. Start an archive in a new place, and then take a backup.
