# Any role could raise a false alarm that emptied the tables of rows

- **Kind:** promise
- **State:** mended
- **Test:** `TestPlanThatIsShownBesideAWriteRaisesNoAlarm` and `TestDifferenceThatNoRowExplainsEmptiesNoTable` in `internal/harness/sim`
- **Found by:** a tester, on 0.3.0

**How it showed.** A role that could only read sent `EXPLAIN VERBOSE` again and again. Its node reported a wrong commit, and the adjudicator and its heirs dropped their rows each time.

**Cause.** The plan tells of typed programs, which the engine of the spot checks lacks. And every difference was put down to a stale row.

**Fix.** `EXPLAIN` runs only at its gateway. A difference counts only if three more runs have the same outcome. The commit is then run with SQL's shortcuts on the stored rows: if that gives what was committed, the difference is reported, and no table is dropped.

**Cost.** Four more runs for each difference. A bug that only flat programs have still empties the tables, which is needless but safe.
