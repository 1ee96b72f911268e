# A `COPY FROM` escaped a migration that kept the names and types of its columns

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCopyBesideAMigrationGivesWhatOneOrderWould` and `TestRerunOfACopyHeedsAConversion` in `internal/sql/session`
- **Found by:** a review of a fix

**How it showed.** `ALTER amount TYPE int USING amount * 100` committed while a lone `COPY` received its data, and the copied amounts stayed as they came. Beside
`DROP fee, ADD fee int`, the values for the old column went into the new one. PostgreSQL makes the migration wait.

**Cause.** The `COPY` was [refused](copy-follows-renamed-columns.md) only if the names or the types of its columns had changed.

**Fix.** It also notes when the table was last rewritten, and which stored field each of its columns is, and [gets 0A000](copy-fails-beside-a-migration.md) if either has changed.
From format 10, an adjudicator that runs it again checks that too.

**Cost.** A `COPY` is also refused beside a rewrite that changes no value, such as that for a small table's new primary key.
