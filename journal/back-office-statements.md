# Statements that ledgers and imports need

Public ledgers stopped at their first call, for want of `hashtext`, `MERGE`, `LIKE`, `xmax`, JSON records or `SET` in a function. Most of that needed no decision.
Three parts did. None was chosen by a measurement, and only the chosen designs were built.

## A function that changes a setting

A session reads a whole request before any of it runs, and gives each op the settings of its moment. The ops may then be run several times, some of them
beside the adjudicator, where there is no session. So `set_config` was refused in a function.

| option | what is wrong with it |
| --- | --- |
| change the session as the function runs | an attempt that is thrown away leaves its value, and the next attempt reads it |
| keep the values in the transaction, as deferred checks are | `SHOW` and a later `SET` never see the transaction, and each call of a function with a clause would count against the bound on what is deferred |
| run the request in pieces, with the session catching up between them | whether a function sets anything is known only from its plan, or with `EXECUTE` not at all; and the pieces would no longer be a one-message transaction |
| **wrap the statement's environment, and put what is left in the answer** | a `SET`, a `SHOW` or a savepoint later in the same request has gone by the old settings already |

We chose the last, and refuse that one case with 0A000. An exception handler restores a pointer. A clause needs nothing of the session, so its function is still rerun beside the adjudicator.
A statement that may `SET` stays with its gateway. The answer carries the value as a notice of a special severity, since answers are stored, and the order of their kinds of record has a meaning.

A transaction in which a function has set something is not replayed: its later ops hold the first run's value, and the replay might compute another.

Most functions are compiled whole, for one search path, so a change of `search_path` would not reach the rest of the function or its callers. A `DO` block has no caller,
and is bound late if it has such a `SET`. Only there is it allowed. We first thought of giving the new path to all late code whose path equalled the old one. That would have
let a caller replace the pinned path of a `SECURITY DEFINER` function.

## MERGE

It could be rewritten as an `UPDATE`, a `DELETE` and an `INSERT` in one `WITH`. That reads the join three times, fires row triggers in another order, and passes over a row that is matched twice,
where PostgreSQL raises 21000. So it is one join, a step that chooses the arm, and the same steps that the other writes use. It has no typed write of its own, and no commutative update.

## Types that we lack

`xmax` is of the type `xid`, and the usual way from a digest to a lock's key goes through `bit(64)`. Neither type was added, since each would need keys, casts, catalogs and dumps.
`xmax` is an `oid` that is 0 or not, and only in the `RETURNING` of an `INSERT`. The two casts through `bit` are compiled as one function.

## What the comparison with PostgreSQL found

A table made `LIKE` another could not refer to its own copied key. `RETURNING xmax` asked for no `SELECT`. And PostgreSQL sends an infinite `numeric` with a scale of 32,
which nobody could see before `numeric_send`.

A function that set `TimeZone` changed how its caller's literals were read, and not how the row was shown. PostgreSQL does the reverse, and now so do we.

## What still stops public schemas

| schema | needs |
| --- | --- |
| pgledger | composite types and arrays of them, and a table's row as a parameter |
| Formance's ledger | composite types, users' aggregates, polymorphic functions, GIN, `COMMIT` in a `DO` block, a primary key `USING INDEX` |
| Lago | GIN, a materialized view, an exclusion constraint, five extensions |
| Kill Bill | domains, an event trigger |
