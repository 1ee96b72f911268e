# A PL/pgSQL cursor for `DELETE … RETURNING` deleted its rows, although it was never fetched

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCursorOfAChangeRunsAtItsFirstFetch` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** PostgreSQL runs such a statement at the first fetch. Here `OPEN` ran it, so its errors also passed the handler around the `FETCH`.

**Cause.** [Only queries](function-cursor-writes-every-row.md) were put off.

**Fix.** A statement that changes rows waits for the first fetch, and then runs whole. So it does at `MOVE 0`.

**Cost.** While the cursor is open and has not been fetched, to change the definition of its table is refused.
