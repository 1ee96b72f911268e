# On a starved machine, seeds of SQL failed and could not be replayed

- **Kind:** test
- **State:** mended
- **Test:** `TestASimulationIsNeverRefusedASlot` in `internal/base/governor`
- **Found by:** the developers, as two seeds that failed once under load

**How it showed.** With 40 workers on two busy cores, `tidewater simulate --sql --seed 1000 --seeds 120` failed seed 1048 on the check `clean`, and clients got 53000 in 46 seeds. With six workers on six cores all were clean, and 3 had a 53000.

**Cause.** All simulated nodes of a process share its parser's processes, and a statement that waits 8 s of real time for one gets 53000. When that befell the model, its answer differed from the cluster's, which was right.
The two seeds that first failed were not kept, so that this was their cause is only likely.

**Fix.** A process that simulates waits for ever. The two runs above now give the same counts.

**Cost.** None.
