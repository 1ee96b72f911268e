# A function that returns a table's rows rounded a column whose type had changed, or failed after ADD COLUMN

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/bindings.txt` and `TestTableDoesNotDisplaceABuiltinType` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** With `RETURNS SETOF fare`, and `cents` changed from `int` to `numeric`, the function gave 2 for 1.5. And anybody's table named `text` became the result of a later `RETURNS text`.

**Cause.** The table's columns were copied into the function when it was made. A result's name was sought among the tables first.

**Fix.** Every change of a relation's columns changes those functions too, and the queries that call them keep their meaning. Built-in types come first.

**Cost.** A view that calls such a function depends on all the table's columns.

**Repair.** A function that is already behind its table catches up with that table's next change of a column, or when it is dropped and created again.
