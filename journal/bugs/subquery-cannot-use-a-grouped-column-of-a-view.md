# A subquery could not use the view's column by which its query grouped

- **Kind:** promise
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** a tester of SQL against PostgreSQL

**How it showed.** `SELECT (SELECT amount FROM targets t WHERE t.month = m.month) FROM monthly m GROUP BY month` got 42803, if the view computed `month`.

**Cause.** A simple view is merged into its reader, so the key was an expression of the table's columns. Of a subquery, the check knew only those columns.

**Fix.** A subquery records the outer values that it names, and each of those is checked. `impliedkeys.txt` has the cases.

**Cost.** None.
