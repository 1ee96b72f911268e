# A `COPY FROM` stored wrong values, if a migration renamed or converted its columns while its data arrived

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCopyBesideAMigrationGivesWhatOneOrderWould` in `internal/sql/session`
- **Found by:** a tester of a fix

**How it showed.** Two columns swapped their names during a lone `COPY` without a list. It stored `(1,20,10)`, where either order of the two
transactions gives `(1,10,20)`. With that mended, a migration that added a column and multiplied the amounts by 100 left the copied row's amount as it came.
A later fix for widened columns did the same beside `ALTER amount TYPE bigint USING amount * 100`, and read the `30` for an `interval minute` as seconds.

**Cause.** [A fix](copy-fails-beside-a-migration.md) ran it with the names that had been announced, whatever those had come to mean. No release had that fix.

**Fix.** It is undone. A `COPY` whose columns have changed is refused.

**Cost.** The needless error is back.
