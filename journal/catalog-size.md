# What does a schema change cost in a large catalog?

## The problem

Each change copied, hashed and encoded all definitions, and every node then decoded them all while its transactions waited. So 600 tables in one transaction took
time by the square, and passed the limit on a transaction's writes. And there was no bound: 40 MB of functions made each change of a password stop all clients for a second.

## Options

- **A row for each object.** It is the only way to let overlapping migrations both commit. But they also take their ids from one counter, and write rows
  under them, and each check across objects would have to become a read. Not built, so **such migrations still get 40001**.
- **A base row and a row of differences.** The archive finds the catalog among the rows written since a backup, and would have lacked the base. Not built.
- **One row, with a line for each object** (a3b9b03). Versions share the objects whose lines they have in common, so only what changed is decoded, hashed or compiled.
  The copy that one change edits is kept for the next. The row is compressed, and bounded at 16 MiB, of which an ordinary role may own half.

`BenchmarkMigration`, 600 tables of ten columns in one transaction, went from 5.0 s to 2.1 s on a busy machine, one run each. Through `psql` on a busy lab it took 3.2 s.
A third of what is left is comparing the copy with the last version, which is still by the square. The changes edit it through plain pointers, so nothing says which objects they touched.

## What we guessed wrong

That only old catalogs need upgrading. A restore writes an empty one while it runs, and had relied on that to give it its databases.
