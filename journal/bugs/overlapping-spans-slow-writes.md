# Reservations of many overlapping scans slowed every write to their table

- **Kind:** promise
- **State:** mended
- **Test:** `TestWriteDoesNotVisitEverySpanAroundIt` in `internal/adjudicator/reservation`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It was read in the code. Beside ten clients that had each reserved a thousand scans, a commit of 200 rows looked at two
million spans.

**Cause.** A search of the index of locks visits each span around a key until one excludes it. Spans that use other columns, or are the
writer's own, exclude nothing.

**Fix.** A commit looks at 4,096 reserved reads, and 32 more for each row. Rows that are reserved for writing are always found. To merge one
client's spans would not have bounded those of many.

**Cost.** Beyond that, a commit may spoil a retry's reservation of what it only reads, which costs that client a try.
