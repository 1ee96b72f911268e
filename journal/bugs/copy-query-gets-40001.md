# A simple query that shows a result before its `COPY FROM STDIN` can get 40001

- **Kind:** promise
- **State:** open
- **Test:** `TestQueryThatShowsARowBeforeItsCopyGetsNoConflict` in `internal/sql/session`

**How it showed.** `UPDATE … RETURNING n; COPY … FROM STDIN` showed `n`, another client changed the row before the data came, and the query got 40001. Nothing was committed, and nothing wrong was stored.

**Cause.** The protocol sends results in order, and a client sends no data before it has had all the results ahead of the `COPY`. So those are shown before the transaction can be decided.

**Fix.** None is possible. To ask for the data first makes every driver take the next result for the `COPY`'s. To commit anyway would commit something other than what was shown. To keep all other writers out until the data comes would let one silent client stop them, and no reservation outlasts a fail-over. Another SQLSTATE would only hide that a retry is right. What could be mended is: a query whose first statement after `BEGIN` is the `COPY` is now one message, and never gets 40001 (`TestQueryThatBeginsWithCopyGetsNoConflict`).

**Cost.** None.
