# PostgreSQL's catalogs over one row of JSON

Of 25 well-known tools, 16 stopped at a catalog that was missing or incomplete. The first round had added the columns that psql and JDBC
asked for, and each new tool asked for others. The choices below were weighed on paper, and then checked against PostgreSQL.

## Columns as data

So every catalog now has all of PostgreSQL's columns, declared in one text file. Code fills the ones that mean something here, and a catalog of
things that Tidewater lacks needs no code at all. Writing the views in SQL over the catalogs, as PostgreSQL does, would have been
shorter, but each would then be parsed and planned in every new schema version, which a migration makes hundreds of. Views whose
emptiness would be a lie, such as `pg_locks`, give 0A000.

An OID must be unique only within its catalog, so a table's row type, a view's rule and a key's constraint reuse the OID of what they
belong to. Nothing had to be added to the stored catalog for them, or for `pg_depend`, which is derived.

## Expressions in PostgreSQL's words

We showed a default as it was written. Rails reads one only if it has its cast, and others match brackets with patterns. PostgreSQL gets
its form by printing the analysed tree. Ours is closures, with constants folded, so printing it would show `3` for `1 + 2`. Keeping a
second tree would cost every compilation. Instead the printer walks the stored syntax and asks the compiler for the type of each node and
the operator that it would choose. That is quadratic in an expression's depth, and paid only by who asks. Views' queries are left as stored.

## Values whose text needs more than the value

A `regclass` is shown by a name that depends on the catalog and the search path, and an interval by `IntervalStyle`. Passing both to
every function that makes text would have touched the hot path and some thirty callers. The planner instead replaces such a value by its
text where that is about to be taken. It misses a field inside a row value, which shows as a number.

## Many tables

With 600 tables, 1,800 indexes and sequences, on two shared cores, `\d table` takes about 150 ms, a query of `information_schema.columns` 40 ms
and `pg_dump` 0.8 s. Creating them took 39 s, against PostgreSQL's 1 s, since each change copied the catalog by encoding and decoding it. A
direct copy made that 23 s. The rest is hashing and writing the whole catalog for each change, which only a row for each definition would end.

## What we guessed wrong

We expected `pg_dump` to need many rounds. With all columns present it needed two things more: `LOCK TABLE`, and `typname[0]`, a
subscript of a `name`. Its output for the test's schema was then PostgreSQL's, line for line, but for the layout of views.

Rows were first cached with each version of the catalog. But a cached plan keeps its version alive, so a migration would have pinned a
megabyte for each of its statements. Now only the last eight versions that were asked about have any.
