# FOR ALL TABLES published unlogged tables

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a review of 8a43593f, on real processes

**How it showed.** Their rows went to subscribers, and an update of one without a key got 55000.

**Cause.** The catalog did not keep the word.

**Fix.** It does under format 10. Such a table is in no publication until `SET LOGGED`.

**Cost.** Tables from before the upgrade count as logged.
