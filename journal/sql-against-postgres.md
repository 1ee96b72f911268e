# Checking SQL against PostgreSQL

## The problem

The promise is PostgreSQL's answer or 0A000, never a wrong answer. Tests that we write from what we believe
PostgreSQL does would only repeat our beliefs. So every expected answer comes from PostgreSQL 15 itself.

## Four ways to ask it, and what each found

| way | found |
| --- | --- |
| Every overload, cast and wire format on awkward values (`builtin`, tag `postgres`) | Go's `math.Log` is wrong for subnormal numbers on amd64; interval inputs that we read and PostgreSQL refuses |
| Scripts, written after reading the planner for what it might get wrong | a statement saw its own writes (below); `= ANY (NULL)` was an internal error; a set-returning function inside `CASE` multiplied rows |
| Random statements over tables with every kind of key and index | `ON CONFLICT DO UPDATE … WHERE false` counted a row as affected; `count(b)` and `count(*) FILTER (WHERE b)` in one query were taken for the same aggregate; column names and modifiers |
| Mutants of the scripts, with tokens spliced | schema qualifiers and operator classes that were ignored; a function without a body; an internal error on a bare `RETURN`; `ln(3)` off in its last bit, so floats now use the C library |

The random statements also ran against a lab of six nodes, through the real write buffer and savepoints
(`-cluster URL -statements 10000`), with no difference.

We had expected the random queries to find mistakes in joins and access paths, and they found none. The one
wrong number, in the aggregates, came only after more than 100,000 statements had agreed. Another took over a
minute, because a condition on only the outer row was tested for every inner row. It is now tested once.

A late pass on a lab tried about 30,000 random statements on keys and indexes of every type, and some 750 written by hand.
The keys gave no wrong row. The others found that `sum(random())` twice was one aggregate, that a row of NULLs from a function
was not `NULL`, and that a PL/pgSQL `record` could not be read above its assignment in a loop, nor after branches that gave it different columns.

## A statement must not see its own writes

`txn.Tx` shows a write at once. The planner makes most statements finish reading before they write, but
that cannot help `RETURNING (SELECT count(*) FROM t)`, or `SELECT bump(id), balance FROM t`, and both gave
wrong numbers.

- Versions in the write buffer would make every write pay for a few statements.
- Refusing them would refuse any query over a table that calls a function, since `VOLATILE` is the default.
- We chose `exec.Viewing`. The planner marks the statements at risk. Only they keep what each first write
  replaced, only for the tables that they read (all, if they call a `STABLE` function), and merge that into their reads. A plain `SELECT tap(…)`
  reads no table itself, so it pays nothing. The cost is one more read for each row so kept.

It also let a statement read a table that its `WITH` writes, which had been refused.

## The deparser changed constraints

The catalog keeps defaults, checks and index expressions as text, made by `pg_query`'s deparser. Of 418
pairs of nested operators, 79 came back as another expression or as none: `(a AND b) IS NULL` became
`a AND b IS NULL`. No test above had noticed. `parse.Deparse` now parses its own output, and brackets every
operation if the trees differ.

## One call can be a long loop

An adjudicator gives a rerun back after a number of steps, and a call of a built-in was no step at all.
But `3.14 ^ 5000.5` took 1.3 s. Each function of variable-length arguments now estimates its work, which is
paid in steps before the call, and a costly call is no longer folded while compiling.
