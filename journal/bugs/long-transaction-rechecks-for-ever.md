# A transaction with over 8 s of scans never got through its COMMIT while others wrote the same tables

- **Kind:** hang
- **State:** mended
- **Test:** `TestCheckThatOutlastsAnAdjudicatorsMemory`, `TestOneMessageThatOutlastsAnAdjudicatorsMemory` and `TestSlowCheckDoesWithoutTrimmedLogs` in `internal/harness/sim`
- **Found by:** a tester of the core, on real processes

**How it showed.** A `DELETE` of 60,000 cards took 14 s, mostly for the scans of a foreign key. Beside five inserts a second for another card, its
`COMMIT` gave no answer for minutes.

**Cause.** An adjudicator remembers 8 s, so the gateway checked the request against the stores. That makes every scan again, and so it was too old again when
it had been checked. No round was cheaper than the one before. A one-message transaction whose slow scans found few rows started over, and was as slow.

**Fix.** The stores get 4 s for one request. Then it is checked against the commit logs, by the adjudicator's rules. That costs what was written meanwhile,
so the rounds get shorter. If the logs have been trimmed, the stores finish the round, on a pinned snapshot. A one-message transaction that is too old by its
own length is run once more on a fresh snapshot, and then checked in the same way. Four long checks [end it](scans-outlast-the-logs.md) with 54000.

**Cost.** The `COMMIT` above takes 9 s. A holder reads its log once for each table that the transaction read and others wrote, within the role's quota for the change feed.
