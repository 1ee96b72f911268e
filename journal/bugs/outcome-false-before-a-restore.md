# `tidewater.outcome` said `false` at a new cluster that was about to be restored

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOutcomeIsNotKnownBeforeThereIsASchema` in `internal/sql/sqltest`
- **Found by:** a tester of 0.3.0

**How it showed.** A client that had lost its connection in a disaster asked at the new cluster before `tidewater restore` had begun. It was told `false` of a commit that the backup had. That answer also made the restore fail.

**Cause.** The question was refused [during a restore](outcome-false-during-restore.md), but not while one could still begin.

**Fix.** Only a cluster that has never had a schema can be restored, and no transaction can have written a row there. So it forbids no name, and says 57P03. So does a named transaction that fails there, since its error would be final too.

**Cost.** A question after a random name no longer serves to see whether an empty cluster commits. `lab up` did that, and now names a read. [No rule has both](../owners-of-names.md#an-empty-cluster).
