# A procedure that commits

## The problem

A batch over a large table must be many transactions, and people write it as a `DO` that commits in a loop. In PostgreSQL such a loop waits for row locks and never loses.
Here a transaction that meets a fare is aborted. The statement is one message, so its client is promised no 40001, and could not resume it anyway.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| swap the transaction under the running code, as PostgreSQL does | the first conflict ends the whole batch. Every lock, draw and cached read of the executor would need a rule for the swap |
| after a conflict, run it from the start with the earlier transactions' recorded results | time grows with the square of the batches, and memory with their number |
| restore the variables, and return from the same `COMMIT` again | right only if the last `COMMIT` was the same statement in the same loops. The tail of every batch is not |
| **`COMMIT` returns, and leaves a continuation** | chosen |

`COMMIT` gives a signal, as `RETURN` does. Each loop, block and call on its way out wraps what it has left to do around the rest, and each procedure adds a copy of its variables.
The attempt then ends like any other. The next transaction is the same statement, started from the continuation, which never changes and so can be run many times.
Reservations, sequences, deferred checks, notifications and the audit log needed nothing new. The answer that counts names the continuation that counts.

## What it costs

- Such a procedure, and each that calls it, is bound late and runs only at its gateway. So a conflict costs a round trip, and not a rerun.
- A name cannot say how far a statement has come, so a named one may not commit. To give the name to its first transaction would report a part as the whole.
- The simulator's model takes a request for one transaction, so its seeds draw no such procedure. One script gives it each part as a transaction of unknown fate, through hand-offs, kills and cuts. Others compare them with PostgreSQL, and one test races three.
