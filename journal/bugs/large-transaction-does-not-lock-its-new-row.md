# A large transaction does not lock a row that it has inserted

- **Kind:** promise
- **State:** mended
- **Test:** `TestInsertedRowHasOneHolderAtAnySize` in `internal/harness/sim`
- **Found by:** the simulator, in one of about 12,000 seeds

**How it showed.** Two transactions each inserted one key, read it `FOR UPDATE`, and went on as its holder. Only one could commit.

**Cause.** A row that an earlier statement has inserted is locked like any other. That rule was missing for a read by key of a write that had gone to scratch space, as those beyond 1 MiB do.

**Fix.** Such a read asks the scratch log whether the key was there before the statement.

**Cost.** A round trip for that lock, as in a small transaction.
