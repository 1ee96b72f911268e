# No option is ignored

An outside review of 099e3b7 set `log_statement`, and found no line in the log. It gave a column `COLLATE "C"`, and a check for ASCII let `é` in.
Each had been accepted so that some tool's preamble would load. Nothing kept the next one from going the same way.

## Settings

| option | against it |
| --- | --- |
| refuse all that no code reads | drivers, pools and dumps set dozens, such as `work_mem` and `row_security` |
| accept any value of a list of hints, as before | the list took `log_statement` and `tcp_keepalives_idle` as readily as `geqo`, and `work_mem = 'lots'` |
| **a table of all of PostgreSQL's, with types, in groups that each have a reason** | 130 lines of data |

A group is harmless at any value, or is held at its initial one. A test sets each parameter to a dozen values here and in a live PostgreSQL, and wants the same answer or 0A000.

- *The log.* A node limits each kind of line to 128 bytes a second, which would have emptied an audit as surely as ignoring it. Lines that a superuser has asked for pass
  that limit. `RAISE LOG`, which any role can run, does not. PostgreSQL logs every error by default. Here conflicts are ordinary, so `log_min_messages` begins at `log`.
- *Durations* are those of requests. A one-message transaction runs as a whole, perhaps at another site, so its statements have no times of their own.
- *`RAISE DEBUG`* was dropped where it was raised. To send it always would fill the answers of functions that raise it in a loop, so a request says whether anybody wants it.
- *A wrong guess:* that listing every parameter is harmless. `pg_dump` calls `set_config` from a query on `pg_settings` if it finds `restrict_nonsystem_relation_kind` there,
  and Tidewater refuses that form. That one stays unknown, as it is in PostgreSQL 15.0.

## Clauses

Reading the grammar against the code finds an ignored clause once. `TestNoClauseIsIgnored` finds the next one: it type-checks the SQL engine, and lists each field of the
parser's nodes that is never selected. At first that gave 130 fields. Most are filled in only by PostgreSQL's later stages, and 17 were clauses that a client can write,
among them tablespaces, access methods, storage parameters and the options of `VACUUM`. What stays unread is in `test/lint/unread-syntax.txt`, with its reason.

The test cannot see a field that one statement reads and another does not, nor a name in a list of options. Those were found by reading: `WITH` on a key, `INCLUDE` on a primary key,
`NOT DEFERRABLE INITIALLY DEFERRED`, `RETURNS` beside `OUT`, `EXPLAIN (ANALYZE 'TRUE')`, and any operator class whose name ends in `_ops`. Lists of options now go through `option.Set`, which refuses a name that it lacks.

## Extensions

`CREATE EXTENSION pgcrypto` succeeded, and `crypt` then did not exist. To refuse the extension would have stopped every framework that installs it for `gen_random_uuid`.
So it has all of PostgreSQL's functions, and the rare ones raise 0A000. Go's `bcrypt` takes no given salt and cannot be cancelled, and its `openpgp` is frozen, so those two
formats are written out over Go's ciphers. Each database decrypts what the other encrypts. An extension that is already installed gains nothing unasked, since a user may have made a function of the same name.

## Collations

The only collations that were ever accepted all order by bytes, as the default does. They differ in one thing: under `"C"` only ASCII has letters.

| option | against it |
| --- | --- |
| refuse `"C"` | it is the one collation that schemas often name, for the order that Tidewater has anyway |
| refuse only the calls that would differ | it needs all the same tracking, and fails on data, long after the migration passed |
| all of ICU, by sort keys | some 1,500 lines, and no wrong answer is at stake, since those collations are refused |
| **track the collation of each expression, and give five kinds of function an ASCII form** | a column's name for it is stored |

The collation is derived in one place, from the syntax tree, and so survives casts and folded constants without each of those knowing of it. Format 8 computed index entries
for `lower(s COLLATE "C")` by Unicode. Read in the new way, such an index would lose track of its rows, so a migration rewrites those clauses to `"default"`.
A wrong guess was that every function takes its arguments' collation. One written as `RETURN` does not, as the comparison with PostgreSQL showed.
