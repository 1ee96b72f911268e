# Constraints and triggers

PostgreSQL keeps a foreign key with locks: a child takes `FOR KEY SHARE` on its parent. Here a lock is a round trip, and a busy parent would be a queue.

## Foreign keys are reads

A child's insertion reads that its parent exists, and a parent's deletion reads that no child does. Both reads are checked at the commit at either
isolation level, as those of the schema are. Whichever commits second finds its read overwritten. Nothing was added to the protocol. The child's read is of
existence only, or every fare would conflict with the last one on its card's balance.

## When they run

Checks, actions and `AFTER` triggers go in one queue, which runs when the statement's own writes are done, in PostgreSQL's order. What is deferred
is kept in the attempt and not in the session. So a savepoint takes it back, and a rerun or a replay makes its own and settles it before it commits,
wherever that runs. An update that a trigger, a generated column or a key's action could see is not *amended* beside the adjudicator, but run again.

## Dependencies without a table of them

Views, defaults, checks and index expressions are stored as text. PostgreSQL stores trees with OIDs, and a table of who depends on whom. A second form for
every expression would have had to be kept in step with the compiler. So a `DROP` compiles the texts that mention the name, and whichever now fails is a dependent. A
`RENAME` compiles them in the old catalog, and writes each name that it resolves back as the new one has it.

That assumed that every stored text compiles. A view that is defined by itself does not, and PostgreSQL lets one be made: it then stood in the way
of renaming any column that had the name of one of its own. The mutants of the test scripts found that.

## Functions that change the schema

A function is compiled whole before it runs, which is what makes [a call cheap](sql-execution.md). One with `EXECUTE` or a schema change cannot be.
Such a function is compiled a statement at a time, as it gets there, and only at its gateway, since an adjudicator may not wait for a parser.

Built in b5ca20c.
