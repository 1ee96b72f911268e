# A thousand fail-overs lost every slot, and gave the archive a gap

- **Kind:** lost data
- **State:** mended
- **Test:** `TestEpochsAreForgottenOnlyByTheDocumentedBounds` in `internal/control`
- **Found by:** a tester, on real processes

**How it showed.** Short pauses made the adjudicator fail over 1,001 times in ten minutes. A slot of that age was lost, with 4 MiB of logs.

**Cause.** A revision remembered 1,000 epochs at most, whoever needed them. No page named that bound.

**Fix.** It bounds only the epochs that are remembered for a store that is behind, which can copy its rows instead.

**Cost.** A revision has about 100 bytes for each log of each epoch that it remembers, now without a limit but their age. Tens of thousands of them would make every fail-over slower.

**Repair.** A slot that is lost must be dropped, and its tables copied anew. Start an archive in a new place, and then take a backup.
