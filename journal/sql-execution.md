# SQL execution: closures over one frame

## The problem

About 85% of `peak` is run a second time beside the adjudicator, on one thread, while it has a hot key.
At 150,000 requests a second, each microsecond that a function call takes is an eighth of that thread.
So a stored function of point statements had to cost about 2 µs, and leave nothing for the collector.

## The choice

A statement or a function is compiled once for each version of the catalog, to closures that all
goroutines share. Every parameter, variable and column gets a slot in one frame at compile time. Rows are
pushed: an operator fills its slots and calls the next. Nothing is specific to point statements but the
access path itself, so a join or a subquery in a function is compiled the same way. We did not build a
tree-walking interpreter or pulled iterators to compare with: both need state for each execution of each
node, which is what we had to avoid.

Errors unwind by panic inside `internal/sql`, never across a call into `txn`. The same recovery turns a
bug in the engine into XX000 for one statement, and not into the loss of an adjudicator.

`go test ./internal/sql/engine -run - -bench .`, on a shared 32-core machine:

| what | time | allocations |
| --- | --- | --- |
| `SELECT tap($1, $2, $3)`, a whole attempt against a Tx that does nothing | 1.1 to 1.5 µs in five runs | 0 |
| parsing and planning one `UPDATE` with its values in the text | 60 to 72 µs in four | about 340 |

The second row is the price for a client that does not use parameters. About half is PostgreSQL's parser.
At first we did not replace literals by parameters, because a literal's place can change its meaning.
[literals.md](literals.md) says how simple queries came to share plans all the same.

## Fetching keys together

At a gateway each read may be a hop to a store, and `tap` made its five one after the other. The compiler
now notes every key that depends only on constants and variables, and fetches it as soon as its variables are
set, together with the others known by then (`plpgsql/prefetch.go`). That leaves `tap` two steps: card, entry and
gate; then fare and account. The statements of one message are treated alike. A rerun skips all this.

## Planning without statistics

A plan follows from the keys that fit, so it is the same on every node. Where that is not enough, the
operator decides as it runs. A hash join answers its first probe by scanning, and builds its table only
for a second. A lookup whose keys keep rising starts to read ahead, which makes it a merge join: a left
join of 1,000 rows to their 3,000 children takes 66 requests to the stores, and 1,001 when the keys do not
rise (`TestStatementsReadLittle`).

What it costs: an index is always believed. `WHERE balance >= 0` over 300,000 rows took 2.2 s through
an index on `balance`, and the scan of the whole table 0.27 s.

## What we guessed wrong

We thought that finding all rows before writing any would give each statement its snapshot. Comparing
with PostgreSQL showed both ways in which it does not: a statement saw what its own functions wrote, and a
volatile function did not see the rows that its statement had inserted. Such statements now run with a
view that keeps what each write replaced (`exec/view.go`), and the rest pay nothing for it.

A hidden key first came from the clock. Every attempt at a transaction then wrote a different key, so
a rerun could never reuse its holds. It now comes from the transaction's time and its seed.
