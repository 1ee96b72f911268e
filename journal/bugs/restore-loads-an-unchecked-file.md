# A restore loaded another backup's rows, if the file was replaced while it ran

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRestoreLoadsOnlyWhatItHasChecked` in `internal/server/backup`
- **Found by:** a developer who read the code

**How it showed.** By reading, and then in a test. The file was replaced just after its check, as a nightly copy might do. The restore
loaded all of the new one, and only then failed, saying that it may be run again. With the first file that would succeed, and the tables
would have rows of both.

**Cause.** The file is read twice. The second reading was compared with the first only at its end.

**Fix.** The check keeps a hash of each batch, and a batch that differs is not sent.

**Cost.** 32 bytes of memory for each batch, and a second hashing.

**Repair.** If a restore ever said that its file was replaced, restore again into a new cluster.
