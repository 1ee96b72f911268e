# Users' types and policies

None of these options was timed. They were judged by what they ask of the paths that do not use them.

## Composite types

Stores, the change feed and backups decode rows without the catalog of their time.

| option | why not |
| --- | --- |
| store the fields by position, as PostgreSQL does | every reader of a value would need the catalog as of that commit |
| store the text | comparing and taking a field would parse it, and it depends on the time zone |
| **store each field's name, type and value** | chosen. It costs room, and a stored type cannot be altered without a rewrite, which is refused |

A composite type's OID follows from that of its definition, in a range that no object is given. So a type is still one number, and whoever has it knows that it is a row. Only input needs the catalog, and the planner does that.

## Domains

A domain that were a type of its own would have to be unwrapped at every operator, key and flat program. So it is a mark on a column, a parameter or a cast, which the planner turns into checks, and the value has the base type.
We first thought that nothing after the check need know of the domain. [That lost it in new tables and in rows](bugs/domain-is-dropped-or-untested.md), so expressions carry the mark too.
Values still do not: there are no arrays of a domain, and no overloads by one.

## Row security

| option | why not |
| --- | --- |
| one plan that tests as it runs whose policies hold | an `OR` over roles uses no key, and every tenant's query would scan and conflict |
| a filter in the executor | the same, and each way of reading a row would have to remember it |
| **conditions that are added as a statement is compiled, with plans for each role** | chosen. A database without row security shares its plans as before |

The policies' conditions are tested first, so that a caller's function or error never sees a hidden row.
