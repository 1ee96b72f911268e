# `TRUNCATE` beside a deferred foreign key was refused for the wrong table

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `inuse.txt`
- **Found by:** an outside review of 099e3b7

**How it showed.** After an insert into the child, `TRUNCATE` of the child passed, where PostgreSQL gives 55006. After a deletion from the parent it got 55006, where
PostgreSQL goes on. `CREATE INDEX` and most of `ALTER TABLE` never gave 55006, nor did any statement beside an open cursor. No orphan was ever stored.

**Cause.** A check that passes at once is not put off, so nothing told of it. And a check that was put off counted for both tables of its key.

**Fix.** A transaction notes each side of a deferred key that has had such a row. One rule, `requireNotInUse`, goes by the table whose row caused the check, and by the cursors.
A change of a column's type, or its removal, still minds the other table's checks too, since those hold values of the old types.

**Cost.** One small allocation for each deferred foreign key that a transaction uses.
