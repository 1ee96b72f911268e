# The copy of a template trusted an index that had been set aside

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCopyOfATemplateDoesNotTrustItsStaleIndexes` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** After an upgrade, `CREATE DATABASE … TEMPLATE` copied an [index of an old regular expression](index-keeps-old-regexp.md).
In the copy it missed rows, and took duplicates.

**Cause.** New ids cleared the mark, since they mostly come with new entries. A copy has the old ones.

**Fix.** The copy keeps the mark.

**Cost.** None.

**Repair.** In a database that was copied so, create again each index for which the template has `pg_index.indcheckxmin`.
