# A new table's default drew from the sequence of a namesake in a later schema

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMendedCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** With `search_path = app, public` and a table `public.o (id serial)`, `CREATE TABLE o (id serial, n bigint DEFAULT nextval('o_id_seq'))`
drew `n` from the sequence in `public`. A `regclass` literal `'o'` meant `public.o`. With no namesake, a default that came before the serial column got 42P01.

**Cause.** [An earlier fix](new-table-cannot-name-itself.md) looked at what the statement had made only if the name was not found otherwise.
And a default was compiled before the later columns had their sequences.

**Fix.** An expression is also compiled again if the statement has made a table or a sequence with the name of something that it uses.
`CREATE TABLE` compiles the defaults once it has all the columns.

**Cost.** A search of the catalog when a default, a check or an index names an object.

**Repair.** A default or a check that is stored keeps its meaning. `\d` shows the schema that it took; set it again if that is the wrong one.
