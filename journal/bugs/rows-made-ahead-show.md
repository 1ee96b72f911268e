# A row saw the `currval` or the setting of a later row

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` and `TestCopyChecksEachRowBeforeItMakesTheNext` in `internal/sql/sqltest`
- **Found by:** a tester of SQL against PostgreSQL

**How it showed.** After `WITH o AS (INSERT INTO orders …) INSERT INTO receipts …`, whose trigger called `currval`, 97 of 100 receipts named another customer's order.
A trigger, a `CHECK` or `RETURNING` saw what a later row had given `set_config`. Two places that drew from one sequence did not take turns. `COPY` refused good rows.
While mending it, we also saw notices and errors come out of order, a unique index's expression fail ahead of the `CHECK` that guards it, and a join under a `LIMIT` call `setval` for rows that nobody read.

**Cause.** Rows were made 16 or more at a time, to fetch their keys together, unless the planner knew a reason not to. It knew only of functions that use tables, and of `currval` in the statement itself.
It asked before the rest of the statement was compiled, and `COPY` never asked.

**Fix.** The default is turned round, in `plan/pacing.go`. Rows are made ahead only if every call and `BEFORE` trigger of the whole statement is known only to compute. Draws are allowed if all of them are made ahead, or none, and nothing can see them.
A statement that is never judged goes row by row. A row's error waits until the rows before it have gone their way. `ahead.txt` has the cases.

**Cost.** A statement of many rows that sends notices, changes settings, calls a volatile system function, or draws in two places, pays a round trip within its site for each key, and not for each batch.
On a busy machine, one run of an `INSERT` of 20,000 rows that reads another, both with `serial` keys, took 9.5 s, and 1.7 s before.
A statement that fails may still have drawn values for rows that it never reached.

**Repair.** Check the columns that a trigger, a default or `RETURNING` has filled from `currval`, `lastval` or `current_setting` in a statement of several rows.
