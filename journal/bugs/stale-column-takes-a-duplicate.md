# After an upgrade, a unique index on a generated column took a value that an old row now has too

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStaleColumnTakesNoNewValueUnderAUniqueIndex` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** After the restore of an earlier release's backup, a row went in whose generated value an old row now also computes to.
A unique index on the same expression refuses such a write with 55000.

**Cause.** The column was [marked stale](generated-column-keeps-old-regexp.md), but its index was asked as if sound. It has the old row under the old value.

**Fix.** While a primary key, a unique index or its predicate has a stale column, an `INSERT` gets 55000, and so does an `UPDATE` that changes
anything from which that key is computed: `guardStaleKeys` in `plan/stale.go`. Other updates pass, and so the repair does.

**Cost.** Such a table takes no new rows until its column is repaired, even if all its values are right. That holds in a template's copy too.

**Repair.** The [runbook's](../../docs/operate/deploying.md) `UPDATE t SET c = DEFAULT` gets 23505 if there are such rows, and names their value.
