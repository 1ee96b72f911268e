# Many small things differed from PostgreSQL 15

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` and `TestMendedCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** testers of SQL against PostgreSQL, and our own comparisons

**How it showed.** Each had a cause of its own. `oddities.txt` has most of the cases.

| case | cause |
| --- | --- |
| `COPY … HEADER MATCH` took an empty file | the end of the data passed for the end of the rows |
| `COMMIT` failed if a temporary table and its partition were both `ON COMMIT DROP` | the partition was dropped twice |
| a generated column could not be `'INV-' \|\| n` | the operator counted as stable for every type |
| `SET (a, b) = ROW(v.*)`, and a `refcursor` with a first value, got 42601 | neither was parsed |
| 165 abbreviations of zones were refused | the list had only the commonest |
| a held cursor showed an old label inside a row value | only whole columns were translated |
| a `STABLE` function saw what earlier deferred triggers, or an added column's default, had written | their frames had no snapshot |
| a volatile call beside a set in a select list was made after the set had begun, and once too seldom | the set was expanded before the list was evaluated |
| a correlated subquery ran a volatile query in its `FROM` only twice | its hash table was kept from one outer row to the next |
| the `CHECK` of a table that was being rewritten saw a later row's `currval` | its rows were always [made ahead](rows-made-ahead-show.md) |
| a `BEFORE UPDATE` trigger saw a generated column's old value in `NEW`, and not NULL | the new row began as a copy of the old |
| an upsert or a `MERGE` did not fire `AFTER UPDATE OF` a generated column whose sources it left alone | PostgreSQL counts all such columns as set |
| a partition could not repeat its table's `CHECK` | the name counted as taken |
| a volatile `WITH` query or function in `FROM` ran for each row of a correlated subquery, though it read none | its rows were not kept |
| `ROLLBACK AND CHAIN` kept a `READ ONLY` from inside a savepoint | it took the mode before undoing the savepoints |
| `AND CHAIN` after an error kept the modes of `BEGIN` | in PostgreSQL an error outside any savepoint undoes them at once |
| a window aggregate's argument was evaluated for the rows that its `FILTER` leaves out | all inputs were computed before the rows were sorted |
| `EXECUTE q(writer())` saw what its argument had written | its snapshot was taken after the arguments |
| under replay, `current_setting('tidewater.next_name')` gave a later statement's value | it was read from the session |
| `RENAME VALUE ''` added a label, and `BEFORE ''` was ignored | the parser's tree has `''` for no label too |
| a window's frame that ends before it starts got 42601, and not 42P20 | the parser gives no codes |
| `CALL` got 42883 for a parameter that was declared `void` | it was left out, as for a function |
| `(SELECT sum(v.k))`, of an outer view's constant, was the subquery's aggregate; it now gets 0A000, as any outer column does | a constant names no column |

**Cause.** The table has them.

**Fix.** But for the last, each now does as PostgreSQL does.

**Cost.** None.
