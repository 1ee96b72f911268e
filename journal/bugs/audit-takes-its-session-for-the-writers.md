# An upgrade rebuilt a sound index under other settings, or stopped its writes

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestUpgradeKeepsWhatIsRightForTheSessionsOfItsWriters` and `TestChangedIndexIsRebuiltOnlyInASessionLikeThoseOfItsWriters` in `internal/sql/sqltest`
- **Found by:** a tester, on real processes

**How it showed.** An application's role had its own time zone, under which it wrote a unique index on a local date. After finalizing, the index missed rows and took duplicates. Where the table's owner could not find or run the function, all writes got 55000.

**Cause.** The audit runs in a session of the table's owner, and took any difference or error there for a change of meaning.

**Fix.** What disagrees is [tested under the former format too](../audits.md#when-the-session-differs). It is kept if nothing has changed and it depends on the session. An index is rebuilt only in a session that computes what its writers do.

**Cost.** A table with something that disagrees is read up to four times, and as often again before a rebuild. One case [is open](upgrade-cannot-see-the-writers-session.md).
