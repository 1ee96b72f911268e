# ADD COLUMN under a pending trigger stored a row that could not be read

- **Kind:** lost data
- **State:** mended
- **Test:** `TestScripts` (nested.txt) in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The trigger read `NEW` one column off, and stored values of the wrong type. Their table, and the change feed, then gave XX001.

**Cause.** The waiting event had the table's old width, and its trigger was compiled again for the new.

**Fix.** `ADD COLUMN` gets 55006 while its table has pending events, also from inside one of those triggers. An event of the wrong width is refused
before it fires.

**Cost.** None.

**Repair.** Copy the readable rows to a new table by their keys, and drop the old one. A reader of the feed must go on from after that commit.
