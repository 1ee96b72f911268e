# Nodes with other zone files gave other answers, and a unique index took duplicates

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestZonesAreTheMachinesOnlyUntilFormat12` in `internal/sql/sqltest`, and `TestRulesOfZonesAndLettersAreThoseOfTheFormat` in `internal/sql/types`
- **Found by:** a tester, on real processes

**How it showed.** One machine had older rules for Mexico City. A prepared query changed its answer once it ran beside the adjudicator, and a unique index on a local date took one row twice.

**Cause.** `time.LoadLocation` prefers `ZONEINFO` and the machine's files to the copy in the program.

**Fix.** From format 12 [only the program's copy counts](../zones.md). The change goes by the catalog, so the upgrade's audit rebuilds what other rules have computed.

**Cost.** New rules come only with a release that has a new format. The program grows by 0.5 MB.
