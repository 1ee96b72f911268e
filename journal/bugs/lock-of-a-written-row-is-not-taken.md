# A one-message transaction went past the holder of a row that it locked and also wrote

- **Kind:** promise
- **State:** mended
- **Test:** `TestLockOfARowThatTheMessageHasWrittenWaitsForItsHolder` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** One of over 1 MiB locked a row, and a handler undid its write of that. It committed while another had the row `FOR UPDATE`. At any size, an `UPDATE` and then a `FOR UPDATE` went past `FOR KEY SHARE`.

**Cause.** A request leaves out a lock for which a write stands. A write in the scratch log still counted when it had been undone. And a lock was noted with the read of its row, which an own write does not have.

**Fix.** The lock is noted where it is taken. An attempt that locks rows, and has undone some of its log, asks for its locks as it runs.

**Cost.** Such a large attempt is run again, and takes a round trip more.
