# A function with `EXECUTE … USING` stopped working after enough calls

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestExecuteDoesNotWearOutItsFunction` in `internal/sql/engine`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Every later call at that node got 54001, until the schema changed.

**Cause.** Each command added to the size of the function's compiled unit, which all connections share, in a data race.

**Fix.** What is compiled at run time leaves that unit alone.

**Cost.** None.
