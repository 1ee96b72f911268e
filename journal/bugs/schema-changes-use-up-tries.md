# Schema changes cost a client its fifth try, and a one-message transaction its answer

- **Kind:** promise
- **State:** mended
- **Test:** `TestFifthTryWinsThroughSchemaChanges` and `TestOneMessageRetryAgainstSchemaChangesWaitsForNoRow` in `internal/harness/sim`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** In a line of 50 s, one schema change was enough for a fifth try to lose. Beside a series of them, a one-message transaction waited behind every interactive client and got 53000.

**Cause.** A try that followed a schema change did not stand in line, so its two waits were lost. A reservation of definitions rested for the changes that earlier ones had delayed.

**Fix.** An interactive retry always reserves its rows. Definitions run up no debts. A one-message transaction that can be rerun first reserves its definitions alone.

**Cost.** After a schema change, each aborted interactive transaction makes a lock request.
