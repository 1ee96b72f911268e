# ALTER TABLE stored wrong values, or left a constraint or an index wrong

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` (migrations.txt) in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A second `USING` saw the first one's result. Also using-function-sees-an-empty-table, drop-after-add-removes-the-new-constraint,
widening-leaves-an-index-stale, rewrite-breaks-a-deferrable-unique, retyping-changes-a-default and drop-column-takes-a-whole-row-trigger-along.

**Cause.** The commands ran one by one in their written order, each with a rewrite of its own, and functions were compiled against the new, empty
table. A wider type was taken to change no expression's value. A rewrite did not check a sparse index, a default's literal was read again as the new
type, and a whole row counted as a use of each column.

**Fix.** The commands run in PostgreSQL's passes, and all changes of type share one rewrite. Functions see the tables as the statement found them. A
new type refills the indexes and checks the constraints that compute with the column, and a literal default keeps its old type. A whole row depends on
no column.

**Cost.** Widening a column that a check or an index's expression uses now reads the table, in one transaction.

**Repair.** Wrong values must come from a backup. Create again any index with an expression or a `WHERE` over a column that was widened, and any
deferrable `UNIQUE` on a column that was retyped.
