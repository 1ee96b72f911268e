# Collations

One model with an ICU collation kept 485 of Django's tests from starting, and Django's advice for an e-mail column is a nondeterministic one. Accepting the clause and
ignoring it would have passed most of those tests, and let two spellings of one address into a unique column.

## Options

Only the last was built (b4b049a).

| option | against it |
| --- | --- |
| the collation is part of the type, and `Compare` heeds it | every sort, hash, key and store filter must know it, and plain text pays a branch |
| a value carries its sort key before its text, as an enum's carries its rank | rows grow severalfold, and `COLLATE` on an expression must still make one |
| **the planner compares sort keys in place of texts** | a key is made for each comparison of a row, and a store cannot filter by it |

So `ORDER BY name` is `ORDER BY key(name)`, and an index on the column is one on that expression. Nothing below the planner changed, but for the look-up of a foreign key's parent.
An expression without a collation compiles to what it did before.

A unique index on a deterministic collation holds the text and not the key, since the two are equal in the same cases, and a foreign key can then look for it. It
therefore gives no order. A primary key places rows by their bytes, so it cannot be nondeterministic.

Indexes store keys, so the library's tables must never change: that is how PostgreSQL's indexes are spoilt by a new C library. Go's have stood at Unicode 6.2 for a decade,
and `TestKeysNeverChange` holds them there. The price is that newer characters sort by their code.

## Wrong guesses

- Nondeterministic foreign keys were thought rare enough to refuse. One Django test has one, and its failure took dozens of others with it.
- A `UNION` of two collations was first refused even if one was explicit, since a query's columns forgot how they came by theirs.
