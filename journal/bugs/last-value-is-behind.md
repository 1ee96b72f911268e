# A sequence's last_value was behind, so setval repeated values

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLastValueIsAheadOfAnOldSnapshot` in `internal/sql/session`
- **Found by:** the outside review of 0f3ed47

**How it showed.** `setval('s', last_value, is_called)`, which changes nothing in PostgreSQL, took a sequence back to before values that
another site had given. `pg_sequences` was behind in the same way.

**Cause.** The counter was read unchecked, in the caller's snapshot. That of a one-message transaction is not fresh, and that of an
interactive one may be minutes old.

**Fix.** The counter is read apart from the transaction, on a fresh snapshot. To check the read would have let every claim abort its reader.
Only a read under `max_staleness` still uses its own snapshot.

**Cost.** One round trip more for a message that reads `last_value`, however many sequences it reads.

**Repair.** Compare `last_value` with the greatest value in the column, and `setval` past it.
