# Grouping sets missed a key that an expression only implies

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** a tester of SQL against PostgreSQL

**How it showed.** `SELECT x + 1.5 FROM t GROUP BY ROLLUP (x::numeric), x` gave the total's row a value, where PostgreSQL 15 gives NULL. So did half of a `BETWEEN`. The column of `FULL JOIN … USING` got 42803.

**Cause.** Only an expression that had a node in the statement was compared with the keys.

**Fix.** Implicit casts, the halves of `BETWEEN`, the fields of a comparison of rows and the sides of `USING` are compared too. `impliedkeys.txt` has the cases.

**Cost.** None.
