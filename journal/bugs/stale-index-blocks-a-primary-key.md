# After an upgrade, `ADD PRIMARY KEY` always got 55006 on a table with an index that had been set aside

- **Kind:** promise
- **State:** mended
- **Test:** `TestKeyIsAddedInBatchesBesideAStaleIndex` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** On an idle cluster, a table of over 200 rows got "other statements changed the table", at every try.

**Cause.** The table's successor fills its indexes anew, so none of them is stale. The comparison of the two took that for another statement's change.

**Fix.** The comparison leaves it out.

**Cost.** None.
