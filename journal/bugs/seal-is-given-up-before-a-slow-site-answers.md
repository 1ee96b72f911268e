# With home seconds away and other nodes restarted, nothing committed for as long as the links stayed slow

- **Kind:** hang
- **State:** mended
- **Test:** `TestSealWaitsForTheSlowSiteThatItNeeds` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In simulator seed 40007707 with lasting faults. The links of the adjudicator's site were 2 s slower, and nodes of the
other two restarted. Every few seconds the cluster began to end the epoch, and gave that up.

**Cause.** After those restarts only home could say where the log ended. But a seal was given 3 s and four round trips to a majority of the
council, which the two quick sites were. Each new seal also kept the new voters from taking over.

**Fix.** A seal that needs a slow node is given four round trips to that.

**Cost.** In that case a seal that fails for another reason is given up later.
