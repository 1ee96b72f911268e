# Collations

**The problem.** Most databases of PostgreSQL are in `en_US`. Moved here, they listed `Zeta` before `acme`, and one column with an ICU collation stopped a migration.

Only the last option was built, and none was timed.

| option | why not |
| --- | --- |
| link ICU or the C library | their order changes between versions, which spoils indexes, and nodes would disagree |
| the collation is part of the type, and `Compare` heeds it | every sort, key and filter of a store must know it, and plain text pays a branch |
| a value carries its sort key, as an enum's carries its rank | rows grow severalfold |
| **the planner compares sort keys in the place of texts** | chosen. Nothing below it changed, and a statement without a collation compiles as before |

So `ORDER BY name` is `ORDER BY key(name)`, and an index of the column is one of that expression. A key ends with its text, so two are equal only if the texts are, and such an index serves `=` too.
A unique index and a primary key hold the text itself, since foreign keys, upserts and locks look for that. They therefore give no order.

Nondeterministic collations are left out: they change equality, and so every hash, join and key.

Indexes store keys, so the library's tables must never change. Go's have stood at Unicode 6.2 for a decade, and `TestKeysNeverChange` holds them there.

**The check.** All scripts of `sql/sqltest` were recorded anew on a PostgreSQL database with ICU's `en-US`, and run on such a one here, with each shortcut on and off.
They differed in two classes of regular expressions, and in a range partition of text, which is refused.
