# A backup to S3 was lost to one passing error, or was denied though it was stored

- **Kind:** promise
- **State:** mended
- **Test:** `TestCompletionThatFailsOnce` and `TestUploadThatMayNotLookIsInDoubtAfterALostAnswer` in `internal/server/backup/place`
- **Found by:** a tester of backups, with a mock of S3

**How it showed.** `ServiceUnavailable` inside a 200 aborted a whole upload. With credentials that may only write, one lost answer gave `no backup was made: file already exists` for a backup that was whole.
And a 409 on the completion was tried again for two minutes, though S3 wants all parts anew after it.

**Cause.** Errors were judged by their status, which S3 sends before it knows the outcome. The refusal of a second try was taken for another's file.

**Fix.** An error inside a 200 may pass unless its code is known to be final. After a try that may have stored the object, an upload that cannot look says that it is in doubt. After `ConditionalRequestConflict` the backup begins again.

**Cost.** None.
