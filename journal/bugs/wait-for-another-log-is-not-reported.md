# With several adjudicators, the cluster could wait for a site and not say so

- **Kind:** promise
- **State:** mended
- **Test:** `TestWaitIsReportedForALogWhoseAdjudicatorRuns` in `internal/control`
- **Found by:** a developer, with the simulator

**How it showed.** In simulator seed 40009325 with an operator. A site was away, and two nodes of another had restarted, one of them an
adjudicator. The cluster rightly waited, but status named nobody, and so offered no `member abandon`.

**Cause.** Status asked only whether the log of the lost adjudicator could be sealed. An epoch ends with all its logs, and the doubt was
about another.

**Fix.** Once any adjudicator is lost, status asks that of every log. So does its forecast of which losses the cluster would survive.

**Cost.** None.
