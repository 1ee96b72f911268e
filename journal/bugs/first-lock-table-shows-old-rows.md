# `LOCK TABLE` in the first statement showed the rows from before its holder's `TRUNCATE`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `FirstLockSeesItsHoldersSchemaChange` of `TestContract` in `test/e2e`
- **Found by:** a tester, with a script on real processes

**How it showed.** A report sent `BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK TABLE rates IN SHARE MODE; SELECT …` while a loader had the table, and was shown the old rows. At `SERIALIZABLE` it got 40001, which a first statement never should. A driver's Describe before the lock did the same.

**Cause.** A message's statements are planned ahead, to fetch their rows together. To plan is to rely on the tables' definitions, so the snapshot could not move past the holder's change of them.

**Fix.** Planning ahead relies on nothing, nor does a Describe before the first query. A statement relies on its plan when it runs.

**Cost.** None.
