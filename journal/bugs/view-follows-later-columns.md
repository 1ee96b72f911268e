# A view lost its rows, showed another column or failed, after a column had been added or dropped

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/bindings.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** As `natural-join-view-loses-its-rows`, `view-shows-another-column` and `view-breaks-when-a-column-is-added`. The same befell `USING`, a join
with an alias, a shadowed outer column, `ROW(t.*)`, `(t).*` and the name of a whole row.

**Cause.** Only plain references were stored in a form that a later column cannot take over.

**Fix.** `NATURAL` is stored as `USING`, an output's name as its column or position, and all stars are spelt out. Names that cannot be qualified are pinned: when
columns are added, dropped or renamed, the query gets a list of aliases by which they keep their meaning (plan/follow.go).

**Cost.** A change of a table's columns compiles the views that read it. It gets 0A000 if a view would need an alias in a row that it uses as one value.

**Repair.** A `NATURAL` join or a `GROUP BY` of an earlier release is put right by the columns that its view had recorded. A list of aliases that a `DROP COLUMN`
has already shifted is not: create that view again, and any that already fails with an ambiguous name.
