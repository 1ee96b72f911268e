# A simple query that shows a result before its `COPY FROM STDIN` can get 40001

- **Kind:** promise
- **State:** open
- **Test:** `TestQueryThatShowsARowBeforeItsCopyGetsNoConflict` in `internal/sql/session`
- **Found by:** the outside review of 0f3ed47

**How it showed.** `UPDATE … RETURNING n; COPY … FROM STDIN` showed `n`, another client changed the row before the data came, and the query got 40001. Nothing was committed, and nothing wrong was stored.

**Cause.** The protocol sends results in order, and a client sends no data before it has had all the results ahead of the `COPY`. So those are shown before the transaction can be decided.

**Fix.** None was thought possible. Let the client be shown `n`, and send its data only after another client's update of that row has been
answered. That update has three possible fates:

- It commits from the old `n`. Then the query cannot commit what it has shown without losing that update.
- It commits from the new `n`. Then it has read a write that may never commit.
- It waits for the query, or is refused. Then a silent client stops another's commits, and in PostgreSQL the two wait for ever.

Only the first keeps the other promises, so the query must fail, and 40001 is what says that a retry is right. The result cannot be held
back, since every driver would take it for the `COPY`'s. A reservation would only help a client that is quick, at the price of making the
row's other writers wait. A client that wants this can begin its query with `SELECT … FOR UPDATE`. What could be mended is: a query whose
first statement after `BEGIN` is the `COPY` is one message, and never gets 40001 (`TestQueryThatBeginsWithCopyGetsNoConflict`). Nor does one
whose results come out the same when it is run again.

**Second reading.** It falls for a row that the query writes. The third fate is now allowed: a client that may write a row can lock it, and others then get 55P03.
To try: before those results are sent, lock the rows that have been written, as `FOR UPDATE` does. Not built: the contract says that an `UPDATE` locks nothing, and would have to change.
It stands for a row that is only read, since a reader may stop no writer, and for a lock that is lost in a fault or a deadlock.

**Cost.** None.
