# Reservations of many overlapping scans slow every write to their table

- **Kind:** promise
- **State:** open
- **Test:** `TestWriteDoesNotVisitEverySpanAroundIt` in `internal/lock`

**How it showed.** It was read in the code. A transaction that has conflicted may reserve a thousand scans of one table. While it has them,
a large commit to that table takes its adjudicator time by its rows times those scans.

**Cause.** A search of the index of locks visits each span around a key until one excludes it. Spans that use other columns, or are the
writer's own, exclude nothing.

**Fix.** [Their filters are bounded](filters-stall-adjudicator.md), which leaves some tens of nanoseconds for each visit. What is left to
try is to merge a transaction's overlapping spans, and to have a large commit look for reservations by the span around its rows.

**Cost.** None.
