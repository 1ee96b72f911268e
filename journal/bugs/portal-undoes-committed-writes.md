# A query that was fetched in parts lost writes, saw later ones, and leaked

- **Kind:** lost data
- **State:** mended
- **Test:** `TestSuspendedQueryUndoesNoWrite` and the rest of `portal_test.go` in `internal/sql/session`; `TestPortalsAsInPostgreSQL` in `internal/server/pgwire`
- **Found by:** the outside review of 0f3ed47

**How it showed.**

- `portal-undoes-committed-writes`: 300 answered inserts and a `COMMIT` left 20 rows.
- `failed-fetch-misplaces-savepoint`: after a fetch had failed, `ROLLBACK TO` went to another place.
- `portal-sees-later-writes`, `fetch-size-sees-later-writes`: a job with a fetch size changed rows twice.
- `closed-portal-allows-write-skew`, `closed-portal-leaks-memory`: a closed portal's scan was never recorded, nor its goroutine ended.
- `row-limit-writes-every-row`: a function wrote for rows that were never asked for, also behind a cursor.
- `error-after-commit`: a `FETCH` failed after its transaction had committed.
- A `CLOSE` that an error had skipped closed its cursor, and `ROLLBACK TO` dropped one from before its savepoint.

**Cause.** A suspended query was a coroutine on the live transaction. It stopped wherever its buffer filled, even inside an exception block, and went on whenever a reply was sent, out of order with the statements around it.

**Fix.** Each fetch is an op of the transaction's program, and runs in its turn. The query stops only after a row, reads through a view that is frozen when it is bound, and is ended before its attempt is (`query.go`). A reply that has no op cannot fail. Changes to portals are taken back with the statement before them. Cursors work the same way, unless they are `WITH HOLD`. PL/pgSQL's loops and cursors never leave their statement, and so lose no write and see no later one; see also [function-cursor-writes-every-row](function-cursor-writes-every-row.md).

**Cost.** While a portal is open, each first update or delete of a key reads its old value, and those are limited to 512 MiB. A query that may lock is run twice. One that calls `tidewater.outcome` takes a round trip for each name. A one-message transaction with a cursor, or with a second fetch, is not run again beside the adjudicator. Programs carry row limits, which is a change of the protocol between nodes.

**Repair.** Nothing marks the rows. Reconcile the work of jobs that wrote between fetches against their sources, or against `tidewater.changes`.
