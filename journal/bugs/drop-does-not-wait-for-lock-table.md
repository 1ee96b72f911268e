# `DROP TABLE` and `ALTER TABLE` do not wait for `LOCK TABLE`

- **Kind:** wrong answer
- **State:** not a bug
- **Test:** `TestHolderOfALockSeesNoOthersSchemaChange` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** They commit at once, unless they change a type and rewrite the table. In PostgreSQL they would wait.

**Cause.** Schema changes take no locks, as [the documents](../../docs/use/locks.md#lock-table) say. They are ordered as any other commit is.

**Fix.** None is needed. The holder goes on reading the table as it was, also if another has taken its name. If it only reads, it comes
before the change. If it writes anything, it gets 40001.

**Cost.** None.
