# A delete left its row's index entry behind, if the indexed function caught a refusal

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestDeleteLeavesNoIndexEntryBehind` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** A unique index was on a function with `EXCEPTION WHEN OTHERS THEN RETURN NULL`. A card was deleted by a role that could not
call or find that function's helper, or by a cascade that [refused the helper](cascade-lends-an-owners-rights.md). The entry stayed. A later card
with the same key was found under the old code, and an upsert credited it.

**Cause.** The old entry is computed again, and was deleted without a look at whether it was there. PostgreSQL computes nothing on a delete.

**Fix.** While an entry is computed, no handler catches an error that goes by the caller's rights or search path: 42501, 42883, 42P01, 42704 and
3F000. And if an index calls a user's function, the old entry must exist and be this row's, or the write gets 55000. That cannot be checked while
the index is being built, nor where a predicate's function now says that the row has no entry. So [a later fix](entry-stays-when-its-function-changes.md) stores each row's entry,
and this check and its cost remain only for an index that was made before that.

**Cost.** A read for each such entry that goes. Those writes fail where PostgreSQL's succeed, also after an indexed function has been replaced by one
that gives other values.

**Repair.** Create each index on a function with such a handler again, and drop the old one.
