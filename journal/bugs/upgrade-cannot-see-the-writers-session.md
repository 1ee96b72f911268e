# An upgrade misses a change of meaning that only the writers' session shows

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestUpgradeSeesAChangeThatOnlyTheWritersSessionShows` in `internal/sql/sqltest`
- **Found by:** a review

**How it showed.** An index's function takes the template of `to_char` from a setting that only its writers have. Format 12 changes what that template gives, and the index misses rows.

**Cause.** In the owner's session the function gives NULL under both formats, so [the audit](../audits.md#when-the-session-differs) keeps the index. An index that was wrong before, and depends on the session, is kept likewise.

**Fix.** None. Nothing records the settings under which a row was written. To set all such indexes aside [stopped writes](audit-takes-its-session-for-the-writers.md) where nothing had changed. The log names each, and `REINDEX` in a writer's session mends it.

**Cost.** None.
