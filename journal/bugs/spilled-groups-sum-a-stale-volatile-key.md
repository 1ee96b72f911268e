# Groups that spilled were summed with another row's value

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestShortcutsChangeNoAnswer` in `internal/sql/sqltest`
- **Found by:** a tester of SQL against PostgreSQL

**How it showed.** `SELECT sale, price(item), sum(price(item) * qty) FROM lines GROUP BY 1, 2` gave wrong sums from about 280,000 groups on, if `price` was volatile, as a function is by default.

**Cause.** The aggregate took the key's value from a slot that the scratch file did not keep. More widely, the arguments of a row that was set aside were evaluated after all other rows, so `currval` or a setting had moved on.

**Fix.** An aggregate's arguments are evaluated as their row arrives, and are kept with it, unless they consist only of columns, constants and built-in operations. `totals.txt` has the cases.

**Cost.** Such a row is set aside with its arguments' values, which may be larger than its columns.

**Repair.** Compute again what such a query has stored.
