# A FOR UPDATE that the planner had not foreseen locked nothing

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFunctionLocksWhateverStatementCallsIt` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** Two open transactions had one row `FOR UPDATE`. The lock was in a function that was called by an argument of `EXECUTE`, by `SET CONSTRAINTS`, by a trigger of `TRUNCATE`, or by `ALTER TABLE`.

**Cause.** Only a statement whose plan said that it locks was run in passes. Outside a pass, `lockRow` answered that the row was locked, which is right only if a request will name it before anybody sees the result.

**Fix.** In an open transaction `lockRow` asks on the spot by default. `EXECUTE` and `SET CONSTRAINTS` are also foreseen, so that their snapshot can move.

**Cost.** A round trip for each row that a schema change locks in this way, and 40001 if that row has changed since the snapshot.
