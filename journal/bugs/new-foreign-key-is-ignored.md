# A foreign key that was added after DISABLE TRIGGER ALL let orphans in

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestNewForeignKeyHoldsThoughOlderOnesAreDisabled` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** The key was validated and shown as valid, but the writers of that table ignored it.

**Cause.** The switch belongs to the table. In PostgreSQL it disables only the triggers that there are.

**Fix.** A key notes that it is younger than the switch, until the next `DISABLE TRIGGER ALL`.

**Cost.** Two optional fields in the catalog. A key that an earlier release added so stays ignored until `ENABLE TRIGGER ALL`.

**Repair.** Drop the key and add it again, which reports any orphan.
