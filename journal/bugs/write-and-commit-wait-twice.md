# A retry's write and its COMMIT, sent in one request, could wait in line for 17 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestWriteAndCommitInOneRequestWaitInLineOnce` in `internal/harness/sim`
- **Found by:** a tester of a fix

**How it showed.** Sixty clients retried on one row. Each began its retries with another statement, and ended them with `UPDATE …; COMMIT` in one
message. Over half of them waited 17 s for a 40001.

**Cause.** Such a try [waits in line at its write](changed-retry-needs-a-sixth-try.md), and again at its end. Each wait had a statement's time.

**Fix.** After a wait at a write, the wait at the end gets only what is left of its request's time.

**Cost.** Such a client has one wait less in its second try, so in a line of over 55 s it [can need a sixth](retry-that-commits-at-once-needs-a-sixth-try.md).
