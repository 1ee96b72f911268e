# Databases, schemas and revocations

Every database name led to the one database, so a test runner that reset `myapp_test` would have emptied production. And
with one schema there had seemed to be no order of lookup to get wrong, so a user's `now()` displaced the built-in one, even in a
`SECURITY DEFINER` function with `SET search_path = pg_catalog`. Both came from outside. Both are about what a name means, so they
were mended together. None of the options below was built twice: they were weighed on paper.

## One catalog, or one for each database

A catalog row for each database would let their schema changes run side by side. But roles, table ids, backups and the change
feed span the cluster, and every transaction would read two versions. So the catalog stays one flat list, and an object says
which database and schema it is in. Backup and restore did not change. The price is that schema changes in all databases still go
one at a time, and each copies the whole catalog.

## What a statement relies on

A lookup along a search path depends on every schema that it passes. Listing them in each request would cost every commit.
Putting the schemas in the global definition would have `CREATE SCHEMA` abort every open writer. Instead a name's definition covers all
the schemas of its database, and includes each one's owner and grants. A request is as long as before, and a new schema or
database aborts nobody. Tenants that each have a table `users` shared their conflicts on schema changes.
That [starved slow writers](bugs/namesake-of-a-table-aborts-its-writers.md), so since format 10 a request does list the schemas that it passes.

## Who shares a plan

Plans are shared by all roles, which the adjudicator needs. But `"$user"` and `USAGE` make a name's meaning depend on the role.
Keying plans by role would compile every function once for each. They are keyed by what the role *sees*: the database, the search
path, its own schema if it has one, and the schemas that it may not use.

Asking each attempt for its scope and role is not free: `pgwire`'s `BenchmarkRerun` went from 423 to 461 ns with 0b69e60. That is
small beside a commit, but `peak` was not measured before and after.

## Stored expressions

Defaults, checks and index expressions are text, and were resolved anew with each plan. With a search path that would corrupt an index.
They are now compiled once when they are defined, and stored with the schemas that were found. Doing that showed a sibling:
`DEFAULT '2020-01-01 09:00'` was read in the time zone of each writer. Such a literal is now stored with its offset.

## Revocations in an open transaction

A transaction sees one catalog, so it did not see a `REVOKE`. Aborting it would break the promise that readers never get 40001,
and a fresh look for each statement would cost a round trip. So each later statement also looks at its site's newest catalog,
which is a cached read, and needs its privileges in both.

## Temporary tables

They could live in the gateway's memory, and cost no round trip. But a transaction that joins one with a real table could then never be run
again beside an adjudicator, and savepoints, limits and indexes would need a second implementation. So they are ordinary tables in a
schema that one connection can name, with a definition of their own, so that a temporary `cards` aborts no writer of the real one. Their
creation is a schema change, which is slow beside PostgreSQL. And since they take disk at every site, `PUBLIC` may not make them.

## What the list of PostgreSQL's flaws found

We expected [the list](../docs/operate/security.md) to repeat what had been reported. It found one more, CVE-2017-15099: `ON CONFLICT (key) DO NOTHING` told a
role without `SELECT` which keys exist. Reading the code beside it found another: a connection outlived `DROP ROLE` if the name was
used again, and got the new role's privileges. A connection now knows its role by OID.

The list was run again once there were triggers and dynamic SQL, and two flaws that had not applied now did. An index's function, running as
the table's owner, could queue a deferred trigger that fired as the superuser who built the index (CVE-2020-25695), or create a temporary
table in that session (CVE-2009-4136). Both are refused during a rebuild. So the list belongs to every new feature, and not to one review.
