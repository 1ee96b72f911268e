# Correlated lookups shared the random values and ids of one run

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** Twenty lookups in a nested query with `gen_random_uuid()` got two different values, where PostgreSQL gives twenty. So did lookups whose volatile call stood in
a joined view, a `UNION`, `VALUES`, `ORDER BY`, a condition, a group or a window. `volatilelookups.txt` has the cases.

**Cause.** The query's rows were hashed once for all outer rows. [An earlier fix](mends-of-subqueries-went-too-far.md) made an exception for the outermost select list alone.

**Fix.** The default is turned round: a volatile query in `FROM` runs for each outer row. Its reader's conditions are pushed below the volatile calls, by PostgreSQL's
rules, through nested queries, set operations and the equalities of joins. The hash moves down with them, to the rows that no volatile call has touched.
An `EXCEPT` takes no condition, and runs once. A review found that it lost calls at first, which `TestExceptMakesEveryCallOnce` shows.
Nor does an arm beside one take any. A second review found that those lost calls too, which `TestArmBesideAnExceptTakesNoCondition` shows.

**Cost.** A lookup whose key cannot be pushed down, such as one by an aggregate or through a `FULL JOIN`, runs the whole query each time. Where PostgreSQL's own number of
calls depends on its plan, as with a hashed `UNION` of arms of unlike types, the number here may be another.
A plain `LATERAL` [was mended later](lateral-lookup-repeats-volatile-calls.md). The number also differs for an `EXCEPT` whose `UNION` has an arm that reads an outer row: that runs for each such row, as in 0.1.0.
A row whose key fails with a data error is not found, since a condition that is tested later may have left it out. PostgreSQL may raise that error.
