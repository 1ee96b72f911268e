# Transactions counted too few rows, committed duplicates into a unique key, and confirmed rows vanished from its index

- **Kind:** lost data
- **State:** mended
- **Test:** `TestWhatWasNotReadIsNotSentAsRead` in `internal/txn`, `TestScanThatBreaksOffIsMadeAgainInFull` and `TestRowsThatARequestBringsMisleadNoOtherClient` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** In two ways. hand-over-empties-index-scan: with one node down or slow, a one-message `FOR UPDATE SKIP LOCKED` by an index
found its range empty. cancelled-portal-empties-window: with no fault, a role that may only read let a suspended query time out, and committed with
`tidewater.replay`. If the range was busy, other clients' transactions at any site then found it empty too.

**Cause.** A scan that ended in an error was recorded as its whole span, with only the rows of its earlier pages. The request brought that
for its rerun, which took it for the span's content. And the adjudicator made a window of it, which all clients' reruns believe.

**Fix.** Two rules, either of which keeps other clients safe.

- A recorded span keeps no rows, unless its scan has returned without an error. That is set in one place, in `attempt.Scan`, and the zero value claims nothing.
  Such a span is still checked at commit, and a rerun fetches it from the stores.
- One client's reads never feed another's rerun. A window is made only of rows that the adjudicator has fetched itself, which `openWindow` asserts.
  The stock and the gaps already were.

Besides, a session now notes that its transaction's read has failed even if the client has had an error for that request already.

**Cost.** A window opens one read of the stores later. A scan that broke off is checked without its filter, and its rerun costs a read of the stores.

**Repair.** The rows themselves are intact; a unique index may lack entries, and its key may have duplicates. Other constraints and sums that an
application keeps by counting a range may be wrong too. For each unique key other than a primary key, here `(queue, name)` of `tasks`:

1. Look for duplicates with a query that cannot use the index: `SELECT queue, name, array_agg(id) FROM tasks GROUP BY 1, 2 HAVING count(*) > 1`, where `EXPLAIN` must show
   a scan of the table itself. If a duplicate has since been deleted or changed, it took the entry with it, so also look for rows that the index does not find:
   `SELECT id FROM tasks t WHERE NOT EXISTS (SELECT FROM tasks i WHERE i.queue = t.queue AND i.name = t.name AND i.id + 0 = t.id)`.
2. If either finds a row, stop the table's writers and drop the constraint or index. Do that first, since deleting one duplicate removes the other's entry.
3. Decide which of the duplicates stays, and remove the others by primary key. Add the constraint or index again: it is built from the rows, and refuses if a duplicate is left.

A duplicate of a primary key replaced the older row. `tidewater.changes` shows that as two inserts of one key with no delete between them, and has the older row for as long as its history lasts; after that, a backup does.
